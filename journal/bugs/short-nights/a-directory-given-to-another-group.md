# A directory that was given to another group showed its private past

**Found by** a tester of access, on ext4. Owners deleted secrets from 2770 directories, and handed those to another group. After a short night, a member of that group read all 22 that the snapshot had kept.

**Cause.** A directory kept its older rights only if they were the narrower. After `chgrp` or `chown`, or a change to an ACL that adds and removes users, neither set is. [Three earlier ways](older-rights-on-nfs4.md) had been rejected.

**Fix** (`night/older_rights.cpp`). It keeps its older rights whenever the new ones admit somebody new. If they also shut somebody out, the files that the night has read below it are *withheld*: each is pending again, with its last copy or none. A change of attributes alone, as by `chgrp -R`, is not withheld. Those copies are older entries too, so the search for opened directories runs again. A later night that does not come to the directory withholds by the note that it has inherited.

**The rule alone never ends.** What is withheld must be read again. In a test with 60 rewritten files and nights that read 30, every night threw away what it had read. So after three nights that have withheld files, the next that reads the directory gives it its new rights, and its pending files lose their older copies instead. That night does not supersede the one before, so `forget` keeps that until a night is not cut short. A doubt then keeps it for any file that cannot be read.

| Not taken | Why |
|---|---|
| Take what was withheld last in the next night | Rewritten files count as older until they are read, so all would still have to fit one night. |
| Keep the withheld records for the next night | Prune and erase would have to know a second catalog. Large files do keep their chunks, as an unfinished attempt. |
| Find the newer files from the directory downwards | That costs its whole tree, at the deadline. The way up from tonight's rows costs as the audit does. |
| On the fourth night, withdraw all that lies in directories which are not yet listed | The same cost, and a project that waits for its turn would be stored again. |

**Wrong guess.** Without a log the test stalled at 47 pending files. Its nights took no time, so the rescan never gave up its half.

**Two faults of the fix,** which a tester found on ext4 within the hour. Both lay in the fourth night.

| What happened | Cause | Fix |
|---|---|---|
| `forget` removed the only copies of 24 to 28 pending files. | The night only recorded a doubt, and `forget` passes over one that has no places. The test had looked for the doubt, and had run no `forget`. | The night does not supersede its base. The test forgets after each night. |
| With one large file among them, no night saved anything again. | Its chunks were left to a repair, which gave the copy back, and so on until the seal failed. The test had meant to have large files, and had none. | The stage erases the chunks itself. Every tenth file of the test is large. |

**Cost.** Such a directory's new files are saved three nights late, or at the end of a longer rescan, and small ones are read again. Each night that withholds looks up the way to every file that it has read. A night that closes after one that left pending and skipped entries reads its notes once more.

**Open.** If the fourth such night has still not listed all below the directory, the new users see what was deleted in the rest. `PrivateBytes.NorDoesItShowDeletedFilesIfItsListingTakesFourNights` is expected to fail. And under the older rights, those who were shut out see the names of new directories, and what was only moved in.

**Tests.** `PrivateBytes.ADirectoryThatIsGivenToAnotherGroupShowsNeitherGroupTheOthersFiles` and `ItIsSavedThoughNoNightHasTimeForAllItsNewFiles`.
