"""Making and opening repositories: formats, keys and places."""
