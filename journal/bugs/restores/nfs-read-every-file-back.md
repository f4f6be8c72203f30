# A restore to NFS renamed each file once more, and read it back

**Found by** a tester of the tools, in the guest: 17.4 requests for a tiny file on NFSv3, where 0.7.0 made 6.2.

**Causes.** About 4 are the price of [the staging area](the-veil-and-a-weaker-promise.md), which a promise needs. Nobody had run the guest since, so its test still asked for the veil's figures. The rest came from opening the staged file before it got its name. An NFS client renames an open file in place of removing its name, and removes that at the close. That moved the ctime after the restore had noted it, so the inspection read the whole file back.

**Fix.** A file whose name is free is moved first, and opened under its new name.

A plain rename into the veil would save one more request. It was not built, since the client runs renames between directories one at a time.

| Requests for a file | 0.7.0 | Before | Now |
|---|---|---|---|
| NFSv3 | 6.2 | 17.4 | 10.6 |
| NFSv4.2 | 9.3, when the veil was new | Not measured | 13.8 |

These are single counts. **The cost** that stays is thus 1.5 to 1.7 times the requests of 0.7.0.

**Test.** `test_requests_for_each_restored_file`, in the guest. Its bounds are now those of the staging area, 11 and 14.5, and it allows no READ and few renames.

## A file that was taken away at once made the target "full"

**Found by** a trial of the fix, with a watcher that moves each new file out of a folder. Files came up to 14 times, and 4 of 9 restores stopped with "the target is full".

**Cause.** A file that was gone from its new name was made again by the way of one whose room had been needed, and that gives up as a full target.

**Fix.** It counts as restored once it has its name, as it did before. The checks of all names then find it gone or replaced, as after a later change. That costs nothing.

**Test.** `RestoreMeanwhile.AFileThatIsTakenAwayAsItAppearsIsMadeOnceInEachPass`, which failed before.
