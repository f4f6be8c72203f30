"""One backup: what it saves, leaves out and keeps."""
