"""Night after night: logs, lists, deadlines and many sources."""
