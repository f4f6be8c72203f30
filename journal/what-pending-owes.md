# What a pending directory is owed

**The problem.** A directory that a night closes before is *pending*, and the next night takes only its new names. That is right if its saved entries were seen, or a log covers them. Three bugs came from the cases in which they were not: [edits that were never saved](bugs/lost-and-kept/edits-forgotten-after-an-error-and-a-cut.md), and [entries that passed the rules](bugs/short-nights/pending-directories-and-the-exclude-rules.md). "Pending" and "could not be listed" are one note, so the later of the two replaces the other.

| Option | Verdict |
|---|---|
| A pending directory is always owed everything | A directory that takes more than a night would never end. |
| An error puts the directory among the look's unseen ones, as a cut does | A look stays open while it has any. One closed directory would then stop new rescans for as long as there is a backlog. |
| A directory with both an error and a cut is begun anew the next night | With a lasting error in one stripe, a directory of several nights would never end. |
| No listing for new names in a directory that has failed tonight | Built first. It covered one of three callers, and not an error and a cut in one stage, where the greater errno wins the note. |
| A flag in the pending note | Notes store what `lackOf` derives, so it would have taken another made-up errno. |
| **A table of failed listings, carried while the look is open** | Chosen. Only a listing of all entries takes a row out. Any narrower one lists the error again. |

So a passing error in a long rescan ends that rescan `partial`, and the next one makes up for it.

With a log the table of unseen directories does that job: a batch that fails puts its directory back there, and a batch that is cut hands its entries on one by one. Every night takes the unseen directories that no note explains, and the seal lists any that remain before it calls a snapshot `complete`.

`walk/backlog.cpp` is the one place for all of this.

**Why no test saw it.** A batch has 512 entries, and the seeded trees' directories had six. `WideNights` sets the batch to one or two. Its first version drew edits every day and the night's length evenly, and found no bug with a log in 400 seeds: the day's edits used up each short night before the failed directory's turn. With quiet days and lengths drawn by powers of two, 11 of 600 seeds failed, and none of 1,000 after the fix.
