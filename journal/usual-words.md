# The usual words, and a shorter manual

**The problem.** A design review found 94 private terms in the code's glossary, where restic's design document has five. "Close" had four meanings. The manual had grown to 83,000 words, mostly by adding a case for each mended bug.

**The names.** One script renamed identifiers, comments and files, and left strings alone, so nothing stored or printed changed. Older entries of this journal use the old words.

| Was | Is |
|---|---|
| Look; unlooked | Rescan, of several nights; unscanned |
| Owed, debt | Outstanding, backlog |
| Closing a run; midnight | Wind-down; `backlog_starts_at` |
| Restless | Still changing |
| Stir | Sign of change |
| Chore | Follow-up |
| Errand | Background task |
| Rota | Rescan schedule |
| Kinship | Source match |

The review had proposed *pending* for *owed*. But that is the users' word for what a snapshot lacks, and the code has both, so the names would have collided.

**What failed.** Replacing the word in comments broke each sentence of the form "it is owed a reading", and took the verb "look" for the noun. About fifty comments were rewritten by hand.

**The manual.** The pages of internals kept their rules and lost their tuning constants, which stand beside the code with their reasons. The glossary keeps the terms that several folders use. The exact rules of the simulator's workloads and of simfs's judge moved to a README beside each, since only someone who changes those needs them. The format page was not cut: it must suffice to read a repository without Sheaf.
