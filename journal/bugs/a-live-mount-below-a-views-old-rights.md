# A live mount was saved below a view's old rights

**Found by** a tester of connectors. During a backup of a view with `--cross-mounts`, a user closed her home, and then wrote a secret into a subvolume below it. The snapshot had the secret, and the home as open as in the view. Without a view the home was closed.

**Cause.** The guard goes by what the source shows of each directory. Above a live mount that is the view, which never changes.

**Fix** (`backup/night/live_ways.h`). After all reading, each saved directory above a live mount is compared with the live one. If it lets in anybody whom that does not, or if that is gone or cannot be asked, it is closed and listed.

**Not chosen.** Comparing on every way into the mount, as for [a rename](a-mount-that-moved-after-the-view.md). A directory that is already open would still show the new file, and a plain `chmod` would make the night `partial`.

**What is left.** As without a view, a directory that is closed and opened again in between leaves no sign.

**Test.** `test_a_directory_that_has_become_private_above_a_live_mount_is_closed`.
