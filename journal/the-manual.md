# A manual for a stranger

**The problem.** A first-time reader of 0.4.0's manual quoted nine lines that could not be followed. The pages were ordered by feature, so none told how to do the morning's work or what to do after a bad night. "Night" meant a run, a snapshot and a window, and "cut" and "release" had several meanings too. Known issues and limits were mixed in the README.

**The options.**

| Option | Outcome |
|---|---|
| Add a glossary to the old pages | Rejected. They had one, in the architecture's page. The trouble was sentences that gave the exception before the rule. |
| Three folders, for guide, reference and internals | Rejected. Some 70 comments and journal entries name pages by their paths. |
| One flat folder with an index of three parts, and all user pages written anew | Chosen |

The code's words (cut, look, owed, closing, young) stay in the internals. The user's pages say "backup", "ran out of time" and "pending". The words that JSON and scripts use are unchanged, and the plain sentences that end a backup carry them in brackets.

**A wrong guess** was that the result would be shorter. Whole sentences and five guide pages took it from 61,000 words to about 70,000. The README went from 1,336 to under 700. To check that no fact was lost, every number and every word in backquotes of the old pages was sought in the new ones, and every option was held against `--help`.

**The trial.** A model that had not seen Sheaf set up nightly backups of 20 homes from the tarball and the manual alone. It answered the morning's question, and restored a project with the right bytes. It did not run systemd or NFS. It stumbled 22 times, and the worst four were all about projects:

| Stumble | What was done |
|---|---|
| After a short night, a project was `saved`, and restored as an empty directory. Its renamed directories were in `~lost`. | The promise held, but the guide had said "safe". It now warns, and gives two ways to restore. `sheaf projects` now lists such a project. |
| A deleted project had no recipe, and `last-proved` denied that it existed. | The guide has the recipe, and `last-proved` now looks back. |
| Nothing warns when a whole project is deleted. | The guide says so. |
| `saved` with pending work, a short night's commonest row, was not explained. | It has a section. |

Running every command of the guide beforehand had found none of these, because it used a still tree and nights that finished.
