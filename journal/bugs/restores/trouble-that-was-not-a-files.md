# A restore blamed files for its machine, entered `.snap`, and tripped over its own work

**Who found it.** Two testers of 0.7.0, on real processes: one on a real Ceph cluster, and one with kills at random on XFS. 0.6.0 had all of it.

| How it showed | The cause | The mend |
|---|---|---|
| After the eviction of a CephFS client, the resumed restore lacked 82 of 164 files, though the new mount was sound. | Every errno but `ENOSPC` became a lasting remark, and a checkpoint had committed those. | An errno that means a lost client stops the restore with 4. One that means a lost server puts the task off. `EIO` stays a file's, since nothing tells it apart. |
| A saved `.snap/etc` made a snapshot of the half-restored home, which could then not be removed. | A restore entered whatever answered to a name. | Such a directory is entered only if its parent lists it, and is otherwise `failed`. |
| After a kill, a file stayed in its directory's project, and was `kept` as a user's change. | XFS takes a file into such a directory only under that project, and that passing change was noted nowhere. | It is noted first. Whoever then finds the file puts the project back, as the stage of the links already did. |
| A user's restore of a directory of mode 0644 exited with 1 for ever, with all in place. | The last stages opened the target through `.`, which takes the right to enter it. | It is opened without that right. |

**Choices.** Listing the parent of every directory that is already there would cost the square of a large one. So only seven names that filesystems are known to keep for themselves are looked for. At first a root's `.zfs` still got its entries, since the tree was built in the veil and then merged. Those names now stay out of the veil if they are taken.

**The cost.** A file that crosses a project's border takes a note more, made and removed.

A capped `copy` that never gained has [its own entry](../copies/a-capped-copy-never-gained.md).

**Later, by reading.** A task that puts off a file whose server is down did the same for a mount that had gone. No file was blamed, since the next report compares the mounts. Now the walker ends at once, as elsewhere.

**The tests.** `TargetTrouble` in `restore_test`, and `test_restore_passing_states.py`.
