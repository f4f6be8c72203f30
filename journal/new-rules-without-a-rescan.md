# New rules without a rescan

**The problem.** Sites choose what is saved by project, so their patterns change every week. Each change cost a rescan of the whole source, also with a log.

**The rule.** An entry that no added or removed pattern matches is judged as before, if the other patterns keep their order. What is left out has a stub in the catalog. So one task goes down the last snapshot along the changed patterns, and has each name that they match looked up, as if the log had named it.
Taking back a project of 5 files beside one of 500 then costs under 30 calls.

| Option | Why not |
|---|---|
| Treat the pattern's fixed directory as moved, which the catch-up already handles | For `/p123` that is the root, and so a scan of every name |
| The same for patterns that match at any depth | That is a scan of the whole catalog in a night that was meant to be short. It may still beat a rescan, and was not measured. |
| Also while work is pending | What is owed is read before anything shows that it is excluded, and a drop is the likeliest thing to exclude |

**Markers.** `--exclude-if-present` uses the machinery of cache tags, which already copes with a tag that comes, goes or is renamed during a night. It has their rule too, that only root's or the owner's counts, or anybody could hide a shared directory.
