# A home that was away looked deleted

**Found by** a tester of NFS and autofs, in plain use with `--cross-mounts`. In both scenes the night was `complete`, and `forget` dropped the last copy.

| How it showed | Cause | Fix |
|---|---|---|
| A server came up without a disk, and exported the bare mount point. The home was saved empty. | A server's mount is named by its export, so it was the same mount. A bare top was noticed only under the same id. | On a server, a top with another id is another filesystem. If it is empty, the last version stays. |
| An idle home could not be mounted, and left the backup. | autofs does not list it, and gives `ENOENT` for a failed mount. | No directory of autofs proves a name gone. A saved one that does not mount is `hidden`, and the night is `partial`. |

**Costs.** A user who is taken out of the map keeps the nights `partial` until that home is excluded. The kernel shows no difference between that and a dead server.

**What it leaves.** Without `browse_mode`, nothing shows a home that was never mounted during a backup. To read the map would take LDAP, NIS and programs. Sheaf warns if an automounter lists no idle entry. It also does so if all homes happen to be in use, which is why that is no error.

**Tests.** `test_absent_disks.py`, `Automounter.*`. Both scenes were also run on real autofs and NFS in the guest.
