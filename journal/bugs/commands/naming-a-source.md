# `forget` removed the wrong source, or all of them

**Found by** testers of the administrator's commands and of field use, in five ways.

| Typed | What 0.3.0 did |
|---|---|
| `forget --all`, with `[[source]]` tables | Removed every snapshot of every source, with exit 0 |
| `forget --source home --all`, in `/` | Also removed the source that lies at `/home` |
| The same again, with no configuration | Removed that other source, since the name was now unknown and was tried as a path |
| The timer's plain `forget`, with a new source `data` | Applied its rules to the retired source at `/data` |
| `forget --source FORMER-PATH` | Applied `[forget]` without the source's own rules |

**Cause.** The word was resolved twice. The command line matched it against the file's tables, as a name and as a path at once, and wrote
the table's name into `--source`. Then the session resolved that against the repository, and fell back to a path. The guard "`--all` needs
`--source`" came last, and saw the value that the configuration had filled in.

**Fix.** `Session::sourceToRemoveFrom` resolves what was typed to one name, and only then is the table looked up, by that name. A word that
could be a name is never a path. The guard runs in `CommandLine::turnsOfForget`, before any setting of the command is applied. A file may not
hold `all`, `force`, snapshots, `release` or `accept-new-filesystem`.

The same mistake was in `backup`: `backup home` also took the source at `./home`, and a typed `--accept-new-filesystem` or `--changes` went to
every source, so a source that was merely unmounted got an empty snapshot.

**What lost.** Keeping bare relative paths for sources that have their default name looked harmless. But `home`, typed twice in `/`, would
still remove an unnamed `/home`. Commands that only read do keep that convenience, unless the word is a configured name.

**Cost.** Scripts that say `forget --source files` for a directory must write `./files`; the message says so. A file whose `[backup]` has a `source`
but no `name`, for backups that are given `--name`, must now have the name too: by its place alone, that source cannot be told from a retired one.

**Tests:** `tests/system/commands/test_naming_sources.py`.
