# A directory above a listed path kept the restore's time

**Who found it.** A tester, who restored in order to a target that takes no xattrs. 0.7.0 has it too.

**How it showed.** A directory above a listed path had an xattr. It got the right remark, `inexact`, and a false one, `kept`. It was left with the time of the restore, and no remark said so. The same went for the root.

**The cause.** The first wave hands such a directory over, so the last finds it as somebody else's. Any difference then counted as a user's, and a directory that is kept gets no time.

**The fix.** Differences that an earlier wave's remark already names are the target's refusals, and bring no second remark. And a directory that an earlier wave has passed gets its saved time whatever else differs, since the later waves have moved it.

**What it costs.** A directory that was there before, and lies above a listed path, now gets its saved time even if its other attributes are kept. A restore that has lost its checkpoints has lost the earlier remarks too. It gives the time, but calls the refused attribute `kept`, as any repeated restore does.

**The tests.** The last two of `test_restore_anew.py`.
