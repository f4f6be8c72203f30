# Locks go by version, and an inventory names the versions

**The problem.** With a bucket's default retention, a pack's lock ended 30 days after it was written, while newer snapshots still used it. After `forget --all --prune` all versions were still there, and Sheaf could read none.

| Option | Why not, or why |
|---|---|
| Read the bucket as of a time | A writer can backdate versions on MinIO, and so plant tombstones in the past |
| Lock each object as it is written | The backup machines would need the right to lock, and 13 of 29 versions of a small copy were scratch |
| Lock what the catalogs use | It needs the password and a full scan, and saves only what the next prune removes |
| **Lock the listed versions, and write them down** | It needs only a listing |

## A listing is no snapshot

`packs/` sorts before `snapshots/`, so a listing beside a backup can show a snapshot without its packs. Beside a prune it can miss both the old bundle and the new layer. `lock` has no ledger to ask.

It lists the snapshots and the pack table's layers first, and takes no later snapshot. Afterwards it lists them again. If a snapshot has gone or the layers differ, it starts over, and its draft spares it the locks that are set.
Starting over for a new snapshot too would be simpler, but a site with many sources might never finish.

A key of the last inventory that the listing does not show at all, not even as deleted, stays. A locked version cannot have gone, so that listing is short.

## Whom it believes

Only local inventories. The last one is found by reading the version of `config` that it names. The present `config` may be forged, and a location has many spellings.

The first version renewed only the overwritten keys. In a trial, `aws s3 rm --recursive` then gave an inventory of 2 objects of 24, and the other locks were left to run out. Now any overwrite, or a deleted `config`, keeps all of the last inventory renewed.
An attacker who only runs `forget --all --prune` still looks like an administrator. A limit on how much may go at once was not built, since the expiry after a full backup frees about half.

## The file

It is sorted text, mapped into memory and searched by halving. So a walker opens one of 8 million lines at once, and a person can read it without Sheaf. Its first line has the count, which shows a file that was cut short.

## What S3 does

| Assumed | Checked by |
|---|---|
| A compliance lock can be lengthened, and neither shortened nor deleted | MinIO's `cmd/bucket-object-lock.go`; `test_lock.py` |
| A governance lock does not become a compliance lock without a bypass | The same source. So `lock` warns of a default retention. |
| A lifecycle rule leaves locked versions | The same source |
| Pages go on by a key and a version | The API reference of ListObjectVersions; a test with 1,100 versions |
| The manual's rights are enough | Temporary keys of MinIO with just those |

It reads its first lock back, and any that is refused. So it needs no server's code for "already locked for longer". AWS and Ceph were not tried.

## Checks

`Lock.EveryInventoryRestoresThoughItWasMadeBesideBackupsPrunesAndKills` passed 3,000 seeds. It caught four planted faults within 11 seeds: a line before its lock, no renewal, a later snapshot taken, and a forgotten one overlooked.
It missed the fifth in 400 seeds, an overlooked change of layers. `Lock.APruneAtAnyStepLeavesTheInventoryWhole` was written for that, and catches it.

A renewal takes 1.2 times what curl needs for the same requests, so [MinIO sets the pace](figures-of-0.5.0.md#copies-and-locks): 2,000 locks a second. At that rate 8 million bundles would take 70 minutes, and a day without renewals 7.
