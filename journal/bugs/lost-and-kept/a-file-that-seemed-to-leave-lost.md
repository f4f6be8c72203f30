# A saved file seemed to be missing from `restore --with-lost`

**Found by** a tester's random nights, once in about 630: in the third night of a long rescan, an untouched file's bytes were in no path of the restore, though the night before had them.

**It was the harness.** It knew files by their bytes. Its log shows this:

1. In night 53 the file was made as a clone of a saved one, and the original was then written to.
2. Nights 53, 54 and 55 all list the clone's id as pending, with `kept: none`. It had never been saved.
3. In nights 53 and 54 the snapshot still had the original's old version. Those were the clone's bytes, and no other live file had them, so the harness took the clone for saved.
4. Night 55 no longer had that old version, which is right once the original has been read again.

**A wrong guess.** `planLostFiles` looks only at dropped records, so a file that kept its record and lost its contents would not reach `~lost`. Five places write a record without contents, and none can do that to a saved file:

| Where | Why not |
|---|---|
| `skipObject` | It keeps the contents that the catalog or `kReusableTable` has, unless the id now belongs to another file. |
| `keepLastVersion` | It takes the last snapshot's copy, also from `~lost`. |
| `dropContentsIfOfEither` | Its caller leaves out what the last snapshot has. |
| `giveUpContents`, for a lost pack | There are no bytes to keep. |
| The same, for a record that keeps failing the audit | It is an error of the snapshot, so the newest one without errors stays. |

That is from reading. Nothing was changed.
