"""The simulated filesystem and its judge."""
