"""Arguments, configuration, help and monitoring."""
