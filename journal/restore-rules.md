# One set of restore rules, and never a false `complete`

**The problem.** Staging, overwriting and "is this file already ours" were written once for mounts and once for simfs, and twice more, loosely, in the
tests' memory targets. They had drifted: one compared a small file's bytes, the other only its status, and neither read a large file. The fault simulator
ran none of the real rules. Eighteen small reproductions showed restores that exited 0 while the target differed, or that did a user's bidding as root.

## Primitives

| Option | Verdict |
|---|---|
| Rules that run on a pool thread, around blocking primitives | Not built. One thread switch for each file, but the rules would need locks and could not wait for a cap or the repository. |
| **Primitives that wait as fibers** | The rules are straight code for every target. A local filesystem that answers from memory needs no switch at all. |

simfs sets every attribute in its create, and a mount needs a call for each. So `create` may set as much as it likes, and `setAttributes` returns what
the target now holds, from the create's answer where it can. simfs kept its 3.3 operations a file.

## Knowing one's own file on a target that rounds

A task may run twice, and a restore may be repeated. Both then meet a file whose time the target has cut, and 0.2.0 called that "something else".

| Option | Verdict |
|---|---|
| A table of what each filesystem keeps | Wrong for FUSE, NFS and whatever is not in it. |
| One probe at the start | It must guess what to try: ranges of times, xattr sizes, ids. And a subdirectory may be another mount. |
| **Give the saved attributes to an empty file, and compare with that** | Exact for any target. It costs a few requests, only for a file that has the right size and some other difference. |

A file that a loss of power has torn used to be known by its mtime in a directory of mode 1700, which let a restore replace a user's file. Now it
must also hold nothing but the saved bytes and zeros. Replacing such a file cannot lose anything.

## Names

A resume has to notice what was removed meanwhile, and a target may take two names for one.

| Option | Verdict |
|---|---|
| Start anew at each resume | It reads petabytes again, and throws half-filled large files away. |
| A second pass after each change of the lead | One lookup for each of a billion files after any failover, and a restore that is stopped each morning might never end. |
| Probe for folding | Case is easy. Unicode forms, trailing dots and per-directory flags are not. |
| **List each directory before it is handed over** | Always on, one request for thousands of names, and it needs no theory of the target. Only a missing name starts the second pass. |

The second pass needs staging areas, and only the command may make those ([why](late-walkers.md)), so it makes both passes' at the start. A task must end within
a minute, so a directory of over 200,000 names is not listed. Its names are looked up by many tasks, if the run was ever interrupted.

## Links

Counting links to tell whether a file is shared was the first idea. It fails both ways: a crash leaves a temporary name on our own file, and two
files of two names each can be merged without any count being too high. Files that were there with several names now go into a table by their id in the
target, and a stage keeps one of each group. The name that gets the contents is one that is there already, also outside the selection, so restores
of one project after another keep their links.

## Smaller decisions

- **Projects.** XFS and Lustre refuse to move a file into a directory that passes on another project. Clearing the flag on unfinished directories would not
  help in those that were there. So on EXDEV the file takes the directory's project for the moment of the move.
- **A directory that was there** keeps its attributes, and now gets a remark if they differ. Its time is set, since the restore itself moves it: otherwise no
  restore in place could ever be `complete`.
- **Deep trees.** Each directory was opened by its whole path: 6,000 levels took over 8 times the CPU of 1,500. A directory for every 256 bytes of path now stays open, and
  it is 2.2 s against 0.8 s. Opening by handle would have helped only root.

## The seeded test

`test_restore_seeded.py` restores random trees over damaged copies, with each rule and with kills, and compares with Python's own calls. On 0.2.0 each of
the first three seeds failed in its first rounds.

## What it cost

A million tiny files onto simfs, with two jobs, `--greedy` and a busy machine: 53 to 59 s of CPU, against 37 to 40 s in 0.2.0, for 3% more metadata requests. Only 0.2.0 was built
with link-time optimisation, so part of the gap is the build's. The profile is flat: more copies of attributes and deeper stacks, on fibers that already miss the cache. With 256, 512
or 1,024 calls in flight in place of 2,048 it was about the same. [Later work](restore-speed.md) told the causes apart.
