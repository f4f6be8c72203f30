# What is not known is not equal

**The problem.** A review of the known issues found eight places with one habit: where a check could not be made, it counted as passed. Each is now listed, refused, or asked in another way.

| What was not known | Now | Cost |
|---|---|---|
| A crossed mount that is silent for 3 s, as the run begins or on a joiner | Another machine takes no work | One hung mount leaves the run to the machine that began it |
| Whether a joiner's `nobody` is the true owner | The file is listed as lacking it, and keeps the last owner if its ctime stands | True files of `nobody` get remarks when a joiner reads them |
| The age of a file whose server's clock is over a day behind | Only that clock counts | A quiet server's newest files are read twice, and again the next night |
| Exchanges of twins more than 8 levels down, through the cache of sshfs | Every level waits. Past 32 the night is unproved. | 21 s for each level |
| When a Lustre server last started, without debugfs | No log is followed, and the summary says why | Rescans, until debugfs is mounted |
| When the making of someone else's btrfs snapshot began | What changed in the 10 s before its end is compared with the live subvolume, or listed | Remarks on sound files that have changed since, have over 256 MiB, or are read by a plain user |
| Where an overlay with `metacopy` has a file's bytes | They are hashed | Each rescan reads such an overlay |
| The type of the mount that holds a chroot | `fstatfs` tells it, so hard links stay linked | Lustre and CephFS need more from the table, and still go by path |

**Wrong guesses.**

- [owners-on-another-mount.md](bugs/mounts-and-views/owners-on-another-mount.md) dropped the listing of `nobody` since nights would be `partial`. They are not: a lacking attribute is no error.
- Believing only the server's clock seemed to be one line. But that clock is known only by the ctimes that it has shown, so a quiet server's newest files never grew old, and were read twice every night.
  A version that the last snapshot has is now at least as old as that snapshot's end.
- To list all that changed just before a btrfs snapshot made restores exit with 3 in seven tests, and would for anyone who stops a program and then takes the snapshot. Hence the comparison.
- The first form of the rule for silent mounts ended the joiner for good, also on the opener's own machine. A mount may answer later, so it is treated as one that is missing.

**Left.** A btrfs snapshot that took over 10 s to make can hold a torn file that is not listed. To list ten minutes' worth would put a remark on most restores of a busy tree; `--make-view` knows the true time.
A joiner that shows one real user as another cannot be told from a sound one.

**Tests:** in `test_joiners.py`, `test_unsettled_files.py`, `test_lustre_mock.py`, `test_view_proofs.py` and `test_lasting_ids.py`, and `ByPath.ADeepTree*`.
