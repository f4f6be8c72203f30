# The configuration did not mean what the command line means

**Found by** testers of the administrator's commands, of stores and of mishaps.

| It showed as | Cause | Fix |
|---|---|---|
| `full = false` silently dropped `rescan = true` | Any rival with a value counted as given | A false flag excludes nothing |
| Of two rivals in one table, the first in the alphabet won | Nothing compared them | It is a mistake, with its line |
| `no-greedy = true` was "not an option" | Only an option's first name was a key | Every long name is, with the flag's own sense |
| A bad `rescan-every`, `exclude`, `listen`, `time` or `name` showed only at night, without a line | They were parsed by the action | They are validators, which the trial of the file runs |
| `release-view` without `make-view` was ignored | CLI11 checks needs only while it parses | Checked for `backup` |
| `forget --prune` did not prune if the last source failed | The prune hung on that source's turn | It has a turn of its own, after all |
| An exclude file that is a pipe served the first source only | It was read in each turn | The session reads it once |
| A valid `~/.aws/config` stopped every command | Boost's INI reader knows no indented parts of a key | A reader of that one section |

**What lost.** Checking needs in every table would have refused `from-password-file` under `[check]`, which rightly lies idle until somebody
types `--from`. Pruning in spite of an error, within the last turn, would have run a prune after a mere slip in the usage.

**Tests:** `test_configuration.py`, the last two of `test_many_sources.py`, and `test_a_profile_is_read_as_the_aws_tools_read_it`.
