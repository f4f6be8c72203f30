# On Lustre, a striped directory's new ACL was not saved

**Found by** the first test of access ACLs on a real Lustre 2.17.0. Files and plain directories came back with their new ACLs. A striped directory came back with none, after three `complete` nights that each had its `CTIME` record.

**Cause.** A directory whose status is as the catalog has it keeps its saved xattrs, which spares requests. But a client makes a striped directory's ctime from its stripes (`lmv_merge_attr`), and a new xattr revokes only the lock of the directory itself. So a client that has the stripes cached goes on showing the old ctime. An ACL that leaves the mode alone then changes nothing in the status. Any other xattr is missed in the same way.

**Wrong guesses.** The first was that the server had left the record out. The second was that a handle opened by FID shows a stale ACL. A first probe had passed, and so pointed away from the directory; its record was probably not yet settled.

**Fix.** On Lustre the status of a striped directory vouches for nothing (`isKnownDirectory`). Such directories are few. What earlier nights have missed is found by the rolling rescan's next exact look, or at once by `--rescan`.

**What is left.** A second change before the night's clear has no record. Other objects are watched for that by their young ctime, which this one may not show. It then waits for the rolling rescan.

**Tests.** `test_a_new_access_acl_of_a_striped_directory_is_saved` on the mock, which release 0.6.0 fails too, and `test_new_access_acls_are_saved` on a real Lustre.
