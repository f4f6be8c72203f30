# `--full` left files on contents from before it

**Found by** a tester's drawn scenes of short nights, which took the older packs away after a `--full` and restored. Three finds in an hour had three causes:

1. A file had [passed through `~lost`](../lost-and-kept/full-kept-the-packs-of-lost-files.md).
2. A short night had read 32 MiB of a file of 100 MiB. `--full` went on from those chunks, and read 71 MB.
3. Without a log, a file of 40 MiB was replaced between two nights of a `--full`. The match by path overwrote the mark that forbids sharing, and the night stored 2.5 KB.

**Cause.** The age of the contents was inferred from the stamp of their row. Many paths write a row anew with the contents that it had, and each had to make up for that. Reading showed more such paths: a raised link count, a migrated id, and the last copies that a `--full` keeps when ids have changed. And a `--full` ended though a file had changed between the walk and its reading, or waited in `~lost`, so that the next night shared its old contents.

**Fix.** A pack's id names its run, and the handover lists the runs of the `--full` (`RereadScope::runs`). `Walk::predatesFull` asks that list. It decides which records are sought, which may share their contents, and which chunks may be kept or shared. While a file that was missed, or `~lost`, may hold older contents, the list is handed on, and such a file is stored again when it is met.

**Options.** Mending each path by stamps needs no new field, but leaves the kind open, and cannot tell a pending file that the `--full` has stored from one that it has not. It was not built. Stamps still serve the other rereadings, and a `--full` that a release without the list has begun or carried on.

**Wrong guess.** In one seed the nights never got to the last file. The test let no time pass between calls, so each run believed that its backlog had had half of the night.

**Cost.** A run's name in the manifest for each night of a `--full`. Each large file costs a look at its first chunk's row while the list lasts. The part of a file that a night before the `--full` has read is read again.

**Left.** What an earlier `--full` has kept stays until the next one, or until `check` reports it. A file on tape keeps its copy. A routine rereading that falls due drops the list of a `--full` that only waits for what was out of reach.

**Test.** `Full.OnceItHasEndedNoFileRestsOnOlderContents` draws short nights, moves, links, and replaced, appended and partly read files. Without the fix, 120 of its 200 seeds kept older contents, and 5 stored a file twice. With it, 4,000 seeds pass. It does not draw migrations or changed ids.
