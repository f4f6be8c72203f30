# Patterns without effect, and `~`

**Problem.** Scenes after other tools' public bug reports showed input that was passed over with exit code 0.

- `/scratch/` and `!/scratch/keep/` saved nothing of `keep`. `*` and `!*.tex` gave a `complete` snapshot without the `.tex` files of any subdirectory. Of all idle patterns only a `!` loses data, and only it got no warning.
- Idle patterns were named only after a full backup, so never if they were added later.
- `--repo=~/vault` made a folder named `~`. Only the configuration refused that.

## A `!` below an excluded directory

| Option | Result |
|---|---|
| Obey it, by going into excluded directories | `!*.tex` would have every excluded tree walked, and patterns would no longer mean what they mean to git. |
| Only warn | A timer's warnings are not read, and the files stay unsaved under `complete`. |
| Refuse each `!` that takes nothing back tonight | The file may come tomorrow. |
| Refuse what the rules alone show to be void, and name the rest | Chosen |

Whether one set of globs covers another is costly to decide, so `exclude/reach.cpp` walks a sample path of the `!` pattern through the real matcher, with bytes that no pattern spells in place of each wildcard.
If the way to the block is literal, that is a proof. With wildcards a sample can mislead: `/*`, `!/a`, `*.o`, `!/*/k.o` is sound, though its sample is blocked. So there it refuses only if no other `!` follows the blocking
pattern, that has no `?` or `[`, and the samples with 0, 1 and 8 directories for `**` are all blocked. A later pattern that overrules a `!` is never refused: that is how a command line overrules a site's file.

A tester of this found `/scratch/**` and `!/scratch/keep/`, which saved `keep` empty with no word: the `!` did take something back. That gets a warning before each run, and no refusal, since it is also
the way to keep an empty directory.

What the rules cannot show, the run counts: a `!` that had the last word on no entry is named.

## Patterns that are added later

A change of patterns makes that night a rescan, in which each entry that a new pattern decides is written anew. So the counters were there already. The new patterns are those that the base snapshot lacks.
Naming all idle patterns at each rescan would repeat itself nightly on NFS, and be wrong for a `!`, whose unchanged entries are not counted. A night that is cut short names none, since it has not met every entry.

Borg's prefixes and lists with commas get a warning, as rsync's syntax does. They can be real names, and the mistake only saves too much, while a refusal would save nothing.

## `~`

One function now judges each option's value, from the command line, a variable or the file. It lists the options that are free text, so a new option is guarded unless someone decides otherwise. Expanding was the
other choice, but under `sudo` or a timer, `~` is not the home that the writer had in mind.

**Tests:** `tests/system/commands/test_unheeded_input.py`.
