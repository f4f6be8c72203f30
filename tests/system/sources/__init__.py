"""Kinds of filesystem, their mounts and their views."""
