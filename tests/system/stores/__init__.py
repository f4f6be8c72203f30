"""Directories, S3 and etcd, well and unwell."""
