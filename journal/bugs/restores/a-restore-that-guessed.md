# A restore in place overwrote live files on a guess

**Found by** testers of the operator's tools and of field reports, and by a review of the design.

| How it showed | Cause | Fix |
|---|---|---|
| `last-proved --project y2026` overwrote `current`. | The project was found by id, and restored to its old path. | It comes back under the typed name, and exclusions follow. Among several projects, it is to be restored by itself. |
| On an image that is built anew each night, Bob got Ann's files. | An inode number was followed from one image into another. | An id counts only where `sharesId` says so. Elsewhere the path does. |
| A deleted home came from `work`. | Older snapshots were asked only if no latest one had the name. | The source whose root is TARGET is meant. Otherwise any kept snapshot makes a name ambiguous, also a short one within a source. |
| With one source configured, `latest` overwrote another. | TARGET was compared only with the chosen source's places. | That is refused, unless `--source`, an id or an absolute path names the source. |
| With `--path` or `--project`, an exclusion that was written from there spared nothing. | Only `SNAPSHOT:PATH` had the check. | It knows every selection, the directories on its way, and patterns that are written from above the source. |
| One line `.` from `find` selected the whole source. | The root in a list meant everything. | The root beside other paths is refused. |

A tester of the fix got past it with a list of the one line `.`, and through a link or a second mount, since places were compared as strings. The fix also refused a backup's own `/*/.cache`. All three are mended.

An anchored pattern that fits nothing near the selection is still accepted, since a backup's exclude file has such lines.

**Cost.** A project's short name, or any name among several sources, takes the table of projects of each kept snapshot.

**Tests.** `test_restore_guesses.py`.
