# Folders in layers

## The problem

In 0.2.0 `upkeep` needed `backup` to audit a catalog, restoring lived inside `source`, every lasting record lay beside the code that
used it, and opening and resuming runs lay in `cli`, where the fault simulator could not reach them. The faults that users met
gathered in just those places.

## What was done

The moves came first and alone, with no change of behaviour, so that each folder could then be rewritten by itself. The order of the
folders is one list in `CMakeLists.txt`. Each folder is a library, and `test_layers.py` reads the same list and refuses an include that points down.

| Option | Why not, or why |
|---|---|
| Rely on the linker, with one library a folder | A header-only use crosses unnoticed |
| An include checker from a package | It needs a second description of the layers |
| **A test of 20 lines over the includes** | Chosen |

## The wrong guess

The reshaping was expected to remove about 1,300 lines. That cannot be shown: the fixes were made in the new shape at once, so no commit
has the one without the other. In all, `src/` went from 45,383 lines to about 68,000.

| | Before | After | What came in |
|---|---|---|---|
| `backup`, `catalog` | 6,846 | 11,351 | Passes without a log, lists, the rolling rescan, closing, growing files, Lustre's migrations |
| `source`, `posix`, `exclude`, `model`, `target`, `restore` | 6,521 | 12,157 | Lustre, views, reading back, durability, new options |
| `cli`, `runner` | 4,840 | 8,179 | `copy`, `hold`, `verify`, `explain`, many sources, the expected end |
| `repository`, `format`, `upkeep` | 4,126 | 7,837 | Format 2, twins, bundles, copy, verify |
| `engine` | 4,432 | 5,810 | Windows, the stage driver, bundles |

No file is over 450 lines.

## A cost

`cli` is compiled without optimisation to build faster. Without link-time optimisation the linker may pick its copies of inline
functions for the whole program, which costs about 1.6 times the CPU. So a `SHEAF_QUICK` build must never be timed.
