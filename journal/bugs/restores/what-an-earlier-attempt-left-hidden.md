# What an earlier attempt had left in the veil filled the disk, and split links

**Who found it.** A tester, who killed restores and repeated them without their checkpoints, as another machine would.

**How it showed.**

1. A restore in order of `/projects/urgent` and the rest was killed in its last wave. Repeated, 79 MiB did not fit a disk of 110, on any try: 55 MiB lay dead in the veil. 0.7.0 had no veil in order, and passed.
2. Files had a name in `/a` and one in `/b`. After the kill, `/b` was restored by itself, and then the first command was repeated. About 190 of 1,500 pairs stayed two files, with exit code 3.

**The cause.** The new attempt took the old veil over, but did not account for all that was in it.

1. To the new attempt the root is a finished directory like any other. So `projects` was not known to be an earlier wave's, counted as a possible border, and was filled in sight. Only directories that are veiled *themselves* had their hidden copy discarded, and a stand-in is not.
2. The first name that held the file was picked, though it lay in the veil. The copy in sight may not be replaced, so it stayed apart.

The tests then showed a third. If the name in sight was picked because the hidden copy was half written, that half came into sight, where the stage of links kept it as somebody's. 0.7.0 does that too on a local disk, and exits with 3.

**The fix.** Whatever the veil holds is either taken up or removed, before it can cost room or be seen.

- A stand-in in the veil shows that an earlier wave has built below that directory. So the new attempt goes on there, and writes no file twice, unless the directory has become a mount or has got a quota since. Then the stand-in is discarded before the first file is made.
- Of two copies that are as good, the one in sight is picked.
- The stage that substitutes removes the hidden copies of all names that are to be links.

**Other ways.** Only discarding would have ended the first bug, but thrown away up to a whole filesystem's work. Removing a copy while planning is unsafe, since two runs of one task may pick different names. Removing it by its path is unsafe on a network mount, where a stalled call could take the link that is made later. So it is moved into the staging area, which fences it.

**The cost.** A lookup in the veil for each level of the directories above listed paths. In a tree that was taken over, one more for each further name of a file, and one for each name while a copy in sight is sought.

**The tests.** The first two of `test_restore_anew.py`.
