# The same promises on RHEL 8's kernel

**The problem.** The headers of RHEL 8.9's kernel have no mount ids in `statx`. Under a filter that hides what those headers lack (`tests/posix/mocks/as_rhel8.cpp`), release 0.4.0 refused every directory.
Other missing calls made no noise: a guard simply did less. Two of those are missing on RHEL 9 and Debian 12 too.

**The rule.** Each fact that a guard needs has a second way, chosen by trying the call and never by the release, since RHEL takes calls from later kernels. Most are in `posix/mount_identity.cpp`.

| Fact | New kernels | Second way |
|---|---|---|
| A file's mount | `statx` | `name_to_handle_at` with no room for the handle, or else `/proc/self/fdinfo` |
| Whether it is a mount's root | `statx` | Its path is the mount's point in the table |
| A restore's target is still the same mounting | A unique id | Hold the mount, so that its plain id is not used again |
| A device holds the same disk; an image is still mounted | `diskseq` | The inode number of the folder in `/sys` that comes and goes with the disk |
| A copy of the mount that moves no atime, and shows what mounts cover | `mount_setattr` | Change the mount in a namespace that one thread has for a moment, and copy it from there |
| Which filesystem this is, but for ext4, XFS and btrfs | `FS_IOC_GETFSUUID` | There was one: such a root must have one of the last snapshot's names |

On ext4, a `statx` took 0.28 to 0.32 µs in three rounds, the handle 0.57 to 0.59 µs more, and the way through `/proc` 4.0 µs more. A newer kernel pays for neither.

## What lost

**A mount's root is a directory whose `..` has another id.** That was the trial. It missed `/`, and knew nothing of a directory that cannot be searched. It needed a special case for mounted files, and ran for every status.
Worse, the look-up of `..` checks a permission, which can ask a server that the caller has taken care not to ask. Only `--cross-mounts`, overlays and a restore's lower mounts need the answer, so now only they ask.

**To hold a restore's mounts** was [turned down before](bugs/mounts-and-views/a-mount-that-came-back-in-time.md), since it makes `umount` fail. But nothing else is a proof: a mount that comes back gets the lowest free id, mostly its own, and the table then reads as before.
To take an unchanged table after an event for a remount would miss one that an automounter's change falls together with. So mounts are held, but only where there are no unique ids.

**No room for the handle.** The trial asked for the mount's id with a handle of size zero, since the call tells the id even as it fails. The mock of Lustre wrote past that, and crashed. A filesystem from outside the kernel might do the same, so there is room now.

**A filesystem's UUID from udev's links** was written and taken out. That name goes into the ids of crossed mounts, which would then change with the state of udev, or inside a container.

**An image on a device that outlives its mount** has nothing that stands for its mounting on an old kernel. Its files are hashed, as before, which is slow and right.

The filter traces its command, since seccomp alone cannot change what `statx` answers, and a preloaded library would not reach into the tests' chroot. So tests that use `strace` are skipped under it.

## What the seeds found

The further call for each status is also a further step for the users of `./dev mounts`, so under the filter each seed is a new trial. Seed 590 failed there in 8 of 10 runs. The kernel was not the cause, and [it is fixed](bugs/short-nights/a-project-moved-during-a-cut-night.md#without-a-log-it-is-fixed).

Of seeds 0 to 999, one more failed: 924, with three walkers, a kill with `abort --keep`, and a deadline. The oracle said that a file which never moved had lost its last copy.
A script gets the same message with no filter and nothing lost: [the oracle takes an empty file for its successor](bugs/changing-trees/an-empty-file-taken-for-its-successor.md).

**One tracer cannot serve many seeds.** With 16 seeds at a time under one `as_rhel8`, walkers were replaced as stuck, and seed 468 found no end in 300 s. The tracer had used 1,279 s of CPU in 1,947. With a tracer for each
process, seeds 0 to 999 took 15 minutes on the same busy machine, and none hung. One failed, by [a fault](bugs/lost-and-kept/a-kept-name-taken-for-damage.md) that every kernel has.

**`./dev rhel8` seemed to hang at 99%.** Nothing hung. The last tests are the seeds, twelve to a test, and each call of theirs now stops for the tracer as well as for the users.
All workers shared one tracer, and pytest dealt neighbouring tests, and so the seeds, to the same worker. Now each worker has its own tracer and takes one test at a time, and a tracer serves its stopped threads in turn.
The three were not timed apart. On a machine with five times as much work as cores, 434 tests passed in 23 minutes, of which the last 8 were one test of seeds.
An earlier run had shown one failure, whose name was not kept. It did not come again; [a reused pid](bugs/tests/a-test-that-killed-another.md) may have caused it.
