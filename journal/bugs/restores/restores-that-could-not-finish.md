# Restores that could not finish, or lost names and attributes

**Found by** testers of restores, of stress and of field reports.

| How it showed | Cause | Fix |
|---|---|---|
| In order, symlinks below a finished project directory failed with EXDEV | They were staged at the top, under another project | Such a directory stages locally, the root too |
| A full target dropped xattrs for good, with exit 3 | ENOSPC counted as a refusal of that attribute | With no room on the filesystem it is a full target |
| A quota made files `failed`, and in order its paths were handed over half empty, for good | Only ENOSPC counted as a full target | In a listed path EDQUOT stops the restore, and names the file. Elsewhere the rest restores, the exit code is 4, and the record stays for the same command. Stopping everywhere was tried first: one btrfs subvolume at its quota then held up all the others. |
| One directory that took no more names stopped everything, with exit 4 | Every ENOSPC counted as a full target | If there is room, and the staging area takes a directory, that name is `failed` |
| In order, with `--overwrite`, a path below a directory that another user now owns never came | That directory counted as only on the way | In a restore of everything it is selected, and taken over |
| A plain user could not finish below a read-only root | Later paths did not reopen the root | They do |
| Directories stayed at mode 1600 below a default ACL | It masked `mkdir` | The owner's rights are put back |
| A plain user's files of mode 000 with an xattr were `failed` | Reading the xattr was refused | What cannot be read is left out, of the probe that it is compared with too |
| With 128 descriptors, long paths stood still | Two caches held 128 directories each | Each holds a sixteenth of the limit |

**Cost.** None that was measured.

**Tests.** `test_an_urgent_path_comes_back_below_a_directory_that_must_be_taken_over`, and the later ones of `test_restore_faults.py`.
