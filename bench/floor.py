"""The least work that the main job takes, from which a site's capacities give its floor."""

# The unit "catalog" is fixed, so that a larger format gains nothing.
CATALOG_BYTES_FOR_A_FILE = 55
CONTENT_BYTES_FOR_A_FILE = 75  # tiny
DIRECTORIES_FOR_A_FILE = 0.0967


def full_operations(files: int) -> float:
    """Two for each file (open, close) and directory (status, listing), and 0.02 for xattrs."""
    return 2.02 * files * (1 + DIRECTORIES_FOR_A_FILE)


def night_operations(files: int, changes: int) -> float:
    """The rolling rescan takes a sixth of the tree, at one for a file and two for a directory. A changed file is opened
    and closed, and the three in ten that change a name are looked up."""
    return files * (1.02 + 2.02 * DIRECTORIES_FOR_A_FILE) / 6 + 2.3 * changes
