# fanotify as a change log

**The problem.** The catch-up protocol wants records with ids and both names, readable by any process before the change is
visible, that tell births from links and name the victim of a rename. fanotify offers one descriptor with a short queue,
and none of the last three.

| Need | What is done | Why not otherwise |
|---|---|---|
| Any process reads | `sheaf backup` records on a thread, and answers over a Unix socket | A spool file would need a request to the recorder for each cut anyway, and would feed its own events back. |
| A cut covers all that came before | The recorder drains the queue before it answers | |
| Readable before visible | The kernel queues an event while it still holds the directory's lock. A listing takes that lock. A lookup does not, so one is followed by an empty `getdents`. | |
| Births | `link` reports the link count just before the same event as a new file. So a create is a birth only if no count of that id changed lately. | Looking only at the event before fails: the kernel merges equal events in its queue. |
| Victims | A rename over a name is three events of one thread: the rename, the victim's link count, and the renamed object's own. | Without the third, the next `unlink` of that thread would look like a victim. |
| Overflow | A gap: the run walks again, and after three gaps falls back to re-listing. The recorder runs at nice -20. | An unlimited queue is kernel memory without a bound, if the backup is stopped. |

Writes are not watched, only closes: a mark for writes taxes every `write` on the filesystem, and the next run rescans anyway.

Events are not filtered to the source's tree. A directory can leave the tree, lose a file and come back, and the file would
then keep two names. So a repository on the same filesystem, and other users' work, add records that the catch-up discards.

**Victims cannot be relied on.** The kernel merges a thread's queued events on one object. So a file that was just linked or renamed, and is then replaced, shows no event at
that moment. On real filesystems 13% of seeded runs as root dropped something for it: a name that always held a file, or a file with a new link. No way was found to stop
the merging. So the catch-up does without: it lists a late rename's new name if that ends empty, takes a late arrival as the object's last choice of a place, and takes
a row away only if it is the object's own. A seeded test that hides half of all victims failed 7 of 1,000 seeds with the first two rules in part, and 1 of 4,000 with all. In that one a file lost its only
name in the snapshot's directories unseen, and that name was listed, which the test now accepts.

That is not enough for directories: in 12 of 100,000 seeds a file left one for a newborn directory, and was lost when the empty one was replaced unseen. So the recorder
remembers the directories that have events in the queue. If one came to the name that a rename takes, it is the victim. If its place is unknown and it is dead, that is a gap.

In a container every thread outside it has the number 0, and victims would be swapped, which is worse than lost. Such a rename is a gap. Having no log in any container would
cost those whose users are all inside.

**Hangs.** After an overflow the lead registered again under the old name, which the dead recorder in the `backup` command still held, and so it tried for ever. A stopped command
never answered at all. Now a recorder that is silent for 8 s is a gap, and each new registration has a new name and lives in the lead. A recorder in a process of its own would
survive Ctrl-Z, but would need an owner to end it; the gap costs only a walk. Walkers ask every 10 s whether the log lives, and stop listing if not: a resumed run used to finish a
walk that it was bound to repeat.

Every walker must know whether there is a log. Adding a mark to find out would make each wait for the kernel to tear it down.
Removing a mark that is not there passes the same checks, and fails with `ENOENT` at no cost.

**Evidence.** 50 backups each on ext4, XFS, btrfs and tmpfs, a third of them full, under a user who renamed directories and
rewrote, moved, replaced and deleted files without rest: all `complete`, and no restore had a lost, doubled or torn file.
