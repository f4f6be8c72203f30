"""Runs from the outside: joining, stopping, resuming and ending."""
