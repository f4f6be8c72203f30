# One walk, with a policy

**The problem.** Six kinds of walk were one enum, tested on 52 lines in 15 files, inside functions that also called the source and wrote
rows. Nobody could say what happens to an entry without running it, and the losses of [three-passes.md](three-passes.md) sat in exactly
those conditions.

**Options.** A pure function over all facts at once would need every call made first, and the walk's speed lies in the calls that it
does not make: none for a known object in the catch-up, one status for an unchanged file. So `decide()` returns either a decision or the
next thing that it needs, and is called again. It is a few comparisons, up to six times for an entry. Fetching for a whole batch stays
outside it, as answers that are already there when it asks.

Side by side with release 0.2.0 on simfs, a full run and a rescan make exactly the same requests. In a profile of a million tiny files the
functions that handle an entry take 2.3% of the samples, against 1.8%. The machine was too loaded for times to show a difference that small.

The rolling rescan and lists of changes were the test of the shape. They took three more fields of the policy and about 20 lines of
`decide.cpp`, and inherit the splitting of huge directories, the quick check by status and the handling of errors.

The dry run shares the decisions and not the tasks. It has no repository to run stages in, and it also adds up what lies below the
directories that it leaves out, which no backup enters.

**Clocks.** In a new directory the catch-up looked up only objects whose ctime was recent by our clock. A server 150 s behind hid a moved
directory, and its subtree was read again. Directories are now always looked up, which is a tenth of the entries. A clock still decides
for small files that moved during the run, and for the rounds of a walk, where being wrong costs one more reading.

**Matching by path.** A new id under an old path gets the old file's digests, and never its version: equal times at one path do not
show that it is the same file. So it is read, and only the storing is saved. Each directory carries the id that had its path, which makes
that one lookup for each directory and large file. Treating a change of identity as a rescan would have needed no new code, but would write
a deletion for every old row, and old and new ids might collide.

## Excludes

Every name was tried against every pattern, and a directory's state listed every anchored pattern that was under way: 100,000 of them in
each task near the root. The patterns now form a tree, so rules with a common start share one entry of the state. Each glob is filed
under up to eight of its literal bytes, those that the fewest others share, and a name is looked up by its substrings. One automaton for
all patterns was the alternative; its memory has no bound for patterns with several stars, and was not tried.

Where git and `fnmatch` disagree, or git matches nothing, the pattern is refused. Release 0.2.0 forgave `./a` and `a//b`, and so left out
files that git would keep. It also cut `Icon\r`, which macOS users really write, down to `Icon`.

## Cache tags

Anyone who can write to a shared directory could hide all that others keep there. A tag now counts only from root or the directory's
owner, who could as well delete the files. Keeping the last version of a tagged directory, as for a mount, would keep every cache for
ever, so it is dropped, and listed on that night.
