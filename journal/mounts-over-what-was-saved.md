# A mount over what was saved

**The problem.** systemd binds a directory onto itself to make it writable or read-only for a hardened service. Since release 0.4.0 that counted as a mount over saved files, so they kept their last version for ever, while every night
was `complete` and every metric green. Release 0.3.0 had read them.

**Two rules.**

- A mount that shows what the source's own filesystem has at that place is no mount. The table of mounts tells that, by the device and the two paths, with no call to a server and no rights.
- Any other mount that is not crossed, and covers something saved, puts it out of reach. Nights are `partial` until it is excluded or crossed.

| Option | Why not |
|---|---|
| Look beneath the mount, and compare inodes | Only root can. |
| Read what any mount covers, as root | Users see and write what is on top. The backup would be of files that nobody uses. |
| Count it as an error | Nothing is broken, and an error would fail the service each night. A lock and a tape are out of reach too, and have an alert of their own. |
| Leave `--cross-mounts` alone, which reads it already | Each coming and going of the mount gave its files new ids, and a restore a false remark. |

**A trap.** A directory that is opened by its id lies on the root's mount, and misses the mounts that were made on the bound one. So below such a mount, a directory is first sought by its path.

**Tests:** `tests/system/sources/test_covering_mounts.py`.
