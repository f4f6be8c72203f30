# On Lustre, a new access ACL could wait for the rolling rescan

**Found by** a second reader of the manual's limits. The limit said that Lustre logs no second ACL or time for as long as another user keeps the log from being purged.

**That was a misreading.** The server leaves such a record out if the object has had one since `mc_starttime`. `mdd_changelog_llog_cancel` sets that anew at each clear that it accepts, whether or not a record goes. In the sources of 2.12.9 to 2.17.0, two holes were left:

| Hole | Fix (`rolling/unlogged_opens.cpp`) |
|---|---|
| While another user lags, the clear by which a night tests its registration is below its own last one, and is refused. So only the night's last clear counts. An ACL that is set between an object's look and that clear has no record, and the object is not watched if its last change is over two days old. | A night first repeats the last night's clear. Whatever changes after that has a record, or a young ctime when it is looked at. |
| Up to 2.14, no clear counts while another user is at index 0: it was registered on an unused log, and has never cleared. | The log then still has its first record. Every file is checked each night until one night after that has gone, and the summary says why. |

**Cost.** Three more requests a night for each log. From 2.15 on, the second check is needless, but such a log also grows without end.

**Tests.** `test_an_acl_that_comes_late_in_a_night_is_saved_while_another_user_lags` and `test_an_acl_is_saved_while_another_user_has_never_cleared`, on the mock. [A real Lustre](../../open-files-command.md#measured) has since shown the record, and its omission.
They replace an expected failure that dropped the record of an old file with no cause, and switched the rolling rescan off.
