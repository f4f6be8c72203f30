# A chmod undid an ACL

**Storage Scale** lists an NFSv4 ACL as `system.gpfs_nfs4_acl` (IBM's "Managing GPFS access control lists", 5.2.3), and by default a chmod replaces it. A restore took it for a plain xattr: it set it, read it back, and then set the mode. On a mock, one of three ACLs survived, with exit 0. The rules for rights judged such an entry by its mode alone.

It is now an NFSv4 ACL everywhere (`isNfs4Acl`), and one whose format is not known. So it always counts as saying more than the mode, and its ids are not mapped. A plain user's restore no longer reopens a read-only directory that has such an ACL, since the chmod would cost it for good.

**The simfs mount** did not move an ACL's mask in a chmod, as Linux does. A directory gets its ACL with an empty mask and then its mode, so it came back closed, and `inexact`. The mount is mended.

**The rule for both:** every `system.` xattr is read back after the last chmod, and set again if it is wrong. Where all is well that costs no further call, since each was read back before.

**Tests:** `test_what_a_chmod_discards_or_leaves_wrong_comes_back` and its neighbours; `test_a_chmod_moves_the_mask_of_an_acl`.
