"""check, forget, prune, copy and verify."""
