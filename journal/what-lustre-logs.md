# Nights from Lustre's log missed changes

**Found by** a tester of outside systems, from Lustre's source and on a mock.

**Stripes.** Up to 2.15 the parent in a record is the stripe, which the catalog lacks, so every new name in a striped directory was dropped. `LustreNames` translates each parent once.
A client may or may not open a stripe by its FID (`lmv_unpackmd` refuses its layout), so it asks the server for the path, which leaves stripes out (`mdt_path_current`), and checks that the
directory there has that stripe. If it cannot tell, that is a gap. It costs one open for each directory that the log names.

**Encrypted names** were looked up as logged. Now the directory is listed for the object's number. A name that was lost needs no translation, since all of the object's old names are looked up.
A file that moves there after the cut may get a logged name in that one snapshot.

**Opens** for writing were thrown away, and are now changes. With the default mask nothing is logged until the close: see below.

**Not a bug:** a write through an open handle that is found and not counted in `missed_changes`. A file that changed in the last two days is looked at each night, so nothing was missed. An older one is counted.

No real Lustre was run. **Tests:** `tests/system/sources/test_lustre_mock.py`.

[A power cut that undoes changes](bugs/changing-trees/undone-changes.md) has its own entry.

## A record that is lost at the very end

**Found** in the project's own records. A server numbers a record and may then fail to write it (`mdd_changelog_write_rec`), and the hole showed only once another record followed.

Causing a record would mean writing to the source. But `mdd_changelog_clear` compares a clear's index with the highest one given out *before* it looks for the user, from 2.12 on. So a clear for `cl0`, which no user is,
answers EINVAL beyond that index and ENOENT up to it, and frees nothing. A cut now finds the index by doubling and halving, and waits for all records up to it. That is one more request on a quiet log, and about
twice the logarithm of the records that came meanwhile on a busy one. A quiet log that has lost its last record is not used until an hour after another follows. **Test:** `Lustre.ARecordThatIsLostAtTheVeryEndIsAGap`.

A hole that is over an hour old is still passed, but only by a run that walks the whole tree after it. To hide a change, a server's thread would have to stall for that hour between a record's number and its change.

## Files that stay open

With `OPEN` in the mask, a file was looked at on the night of its open, and no more once it had been idle for two days. Lustre logs one open and one close for each user and mode (`mdd_open`, `mdd_close`),
so they are now counted as on simfs, and the file is looked at every night in between. **Test:** `test_a_file_is_watched_from_its_logged_open_to_its_close`.

## Access ACLs

An earlier reading of the source stopped at `mdd_acl_set`, which writes no record, and called the case hopeless. But `mdt_reint_setxattr` then sets the ctime, and that gives a `CTIME` record, which the default mask has
and Sheaf already followed. What loses it is `mdd_changelog_data_store`: it drops a record of times if the object has had any record since records were last purged. Sheaf purges at the end of each night, so the hole was a second
change between the night's look and its end. Files were covered, since they are watched for two days after a change. Now directories and special files are too (`Capture::watched`), for one more look a night at each.
**Test:** `test_a_new_access_acl_is_saved`. [Other users of the log](bugs/filesystems/an-acl-that-lustre-did-not-log.md) left two more holes.

## What no client can mend

Each has a test in `test_lustre_mock.py`. Only the second is still expected to fail, since the rolling rescan now finds such a write.

| Case | Why |
|---|---|
| A write through a handle whose open was not logged: by the default mask, or since it came before the registration | The bytes go to data servers, which keep no log. Take two histories, with the write and without: the logs are equal, and so is every answer about another file. So only a look at that file tells, and since it may be any, at all. That is a rescan. The close is logged. |
| A user that another reader shares | The server keeps one index for each user, and reading names no user. So a reader that has yet to clear leaves no trace. Never clearing would fill the server's disk. Sheaf's own side is safe: another's clearing is a gap. |

**Twelve late migrations** were listed as a fault. That snapshot is `partial`, the next night is whole, and the seeded test holds both, so no success is false. It now lists the names that migrated as well. Moving rows from id to id was not built.

**To watch.** On Lustre's branch after 2.17, a clear below the user's own index answers ENOENT. Where another user holds older records, Sheaf would take its own for unregistered, say so, and rescan.
