# Ids, handles and restores on mounted filesystems

**Ids.** The catalog wants 128 bits that survive renames and remounts, and the catch-up opens objects by id alone.
`st_dev` changes between mounts, XFS's `f_fsid` is the device number too, and ext4 reuses an inode number at once.
So an id is (volume, inode, generation), taken from the file handle. For ext4, XFS, btrfs and tmpfs the handle can be
rebuilt from it.

Network filesystems have handles too, but the kernel reports a server's every error on opening one as `ESTALE`, which
would read as a deletion. There a task carries the handle and the path: the handle survives renames, and the path has the
last word.

What failed:

- Birth time as the generation, on an overlay. A directory is born again when something below it is first changed, so the
  second backup refused its own source. Overlay handles that only identify (`AT_HANDLE_FID`) stay the same.
- A file deleted between two requests to the simfs mount gave `ESTALE`, and made a run `partial`. An evicted NFS client gives
  the same, so it can't be read as "gone". The call is now repeated once, and the lookup decides.
- In the 19th run under churn, a lookup gave `ELOOP`. The other client had moved a directory below its own former child, and this
  kernel still held the old chain. It now counts as a move that the listing missed.
- Two functions called `formatLayout`, one of them inline. The linker chose silently, and restores to the simfs mount sent
  the wrong text. Reading each layout back is what caught it.

**Restores.** By default nothing that exists may change, yet a resumed restore must finish the directories that it made.
A list of those would be state for each directory, and not atomic with `mkdir`. The mode `1700` is atomic with it, and also
keeps other users out while names are being made.

A directory's striping is fixed at `mkdir`, from its parent's default. Changing the parent's default for a moment would race
with other walkers, so such a directory is made inside a temporary one, and then moved.
