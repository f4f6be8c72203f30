# A renamed file kept its old name on GlusterFS

**Found by** nights on a real GlusterFS with two clients. After `mv draft thesis`, every later snapshot was `complete` with `draft` and
without `thesis`. A file that had moved into a private directory was saved at its open path.

**Cause.** A saved name that a listing lacks is looked up, in case the listing was short. For a second after any call on a file, the
client's md-cache answers for every name that it has known it by, and the listing had just been such a call.

**First fix.** A name that only the lookup found was looked up again after 2 s, up to three times. That cost a wait in each directory from
which a file was renamed. It missed a cache that lasts longer, a file that is in use all that time, and every night from a list.
BeeGFS keeps that rule, since it has no other way to ask.

| Option | Why not, or why |
|---|---|
| Wait as long as the client says that it caches | Up to a minute for each directory, and any reading of the new name begins it again. |
| Believe two listings over the lookup | It drops the files of a brick whose directory is damaged, which the lookup is there to find. |
| `glusterfs.get_real_filename` | By its source, each brick lists the directory for each name, and ignores case. |
| **`glusterfs.pathinfo`** | It passes the cache, and gave the new path for files, symlinks and directories, also across bricks. |

**Fix.** Wherever the source looks up a name that no listing has given, the bricks must know the object by that very path. Otherwise a
listing decides, since they may be telling of another link. That is the check which filesystems that ignore case had already.

**The same cache hides a directory's times.** So Sheaf reads its lifetime from the client, unless the servers invalidate it. From 5 s on,
passes compare names, as on a union. Standing times are believed only once that long has passed. One sleep of 61 s had the walker
replaced as stuck, so the status is asked every 2 s.

**Cost.** Two more requests for such a lookup, and a listing if a name has moved. With a long cache, a directory is listed three times, a
rescan of several nights stays unproved, and a removal just after the client has seen the directory can wait for the cache.

**A fault of the fix.** A tester's dispersed volume refuses `glusterfs.pathinfo` with `ENOMEM`. That passed for this machine's trouble, so a
plain rename made the night `partial` with "Host is down". Any error now means that the bricks do not tell. There, each directory in which
a name is looked up is listed once more.

**Tests:** `test_a_file_that_another_client_has_renamed_has_only_its_new_name`, and the three after it.
