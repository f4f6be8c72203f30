# Removing what the snapshot lacks

**The problem.** In a trial of ransomware in one home, a rollback by date brought every file back, and left all 783 encrypted ones beside them. A restore never removed a name. Removing is the one thing that it cannot make up for later, so the design is mostly about what stays.

**When.**

| Option | For | Against |
|---|---|---|
| Before the files are restored | It frees room first, and a directory in a file's place is gone in time | A saved file that was only renamed goes before anyone knows that the repository can give it |
| After them, before the names are read back (chosen) | With one `damaged` or `unread` file, nothing is removed | It needs room for both |

The restore's second pass already existed, for names that are removed meanwhile. It now also serves for a directory that had a file's name, for files that a quota refused, and for a target that spells a saved name otherwise, so that it passes for an extra.

**What has changed since the beginning.** A ctime alone would do on a local disk. It fails with a client whose clock is behind, and on sshfs, where an old file that is moved in looks old. Replacing had met the same, and has [the census](the-census.md). So extras are counted in it too, and go by the same rule and through the same limbo as a file that is replaced. That lists each directory twice, and costs about ten calls for a removal. No new rule about time was needed. A table of extras from the first listing would save the second, but would not outlast a lost scratch.

**Whose excludes.** A stub records each name that the backup left out, but a `*.tmp` from the next day has none. So the snapshot's rules are applied to the target. Those of the source's newest snapshot count too. That covers a path that was erased from the old snapshots and has been excluded since: it has no copy anywhere, and no old snapshot knows of it.

**Mounts.** Leaving out mount points among the extras is not enough. If a filesystem has been mounted on a saved directory since, the restore enters it, and all that it holds is extra. So nothing goes below any directory that lies apart from the target's root. That gets a remark, since a home may be a subvolume.

**A wrong guess.** A project's row can be proved and still have errors. The first version went by the proof alone, and spared only the unreadable directory itself. But a file may have been moved out of that, and has no copy. Such a project is now left whole, as `projects` does not call it `proved` either.

**A slip that cost every other home.** Someone who went by the manual alone typed `restore ID:/home/ann /home --delete`, with the target of the recipe above. All other homes were extras, and went, with exit code 0. The guards of `--overwrite` let an id or an absolute path mean what it says, which is right while nothing is removed. With `--delete`, a target that is backed up must now be the very place of what is restored, whatever names the snapshot.

**Test.** `test_restore_deleting.py` has a scene for each thing that is spared. Its seeded one wrecks a random tree, and stops the restore up to three times, with users at work and the scratch lost. Whatever users have written or moved must be there, and all else must equal the snapshot.
