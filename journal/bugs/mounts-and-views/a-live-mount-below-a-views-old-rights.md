# A live mount was saved below a view's old rights

**Found by** a tester of connectors. During a backup of a view with `--cross-mounts`, a user closed her home, and then wrote a secret into a subvolume below it. The snapshot had the secret, and the home as open as in the view. Without a view the home was closed.

**Cause.** The guard goes by what the source shows of each directory. Above a live mount that is the view, which never changes.

**Fix** (`backup/night/live_ways.h`). After all reading, each saved directory above a live mount is compared with the live one. If it lets in anybody whom that does not, it is closed and listed. So is the one that holds the mount, if it has left its path.

**Not chosen.** Comparing on every way into the mount, as for [a rename](a-mount-that-moved-after-the-view.md). A directory that is already open would still show the new file, and a plain `chmod` would make the night `partial`.

**A tester of the fix** found three faults. `abort --keep` hung with the source, and closed the root if the source was gone: any failure had counted as a sign. A directory that had taken the old one's path answered for it, so the mount's anchor is now compared too. And a machine with the view and a bare mount point for the source blamed the files, so the live root has an anchor as well.

**What is left.** A run that is kept, or whose source does not answer for 20 s, closes nothing. As without a view, a directory that is closed and opened again in between leaves no sign.

**Since 0.7.0** that fix is gone, since a backup alters no rights. A mount below a view is read live, and has the gaps of any live scan.
