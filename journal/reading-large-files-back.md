# Reading large files back

**The problem.** On 2 GiB in four files, `dump` was slower than restic's, `restore` and `check --read-data` were not twice as fast, and `verify` took twice as long as a restore.
Figures are seconds of `./dev bench commands_large`, one run each, on two machines of one kind. About 0.2 s of each gain is [the password's](scrypt-side-by-side.md).

| Command | Before | After | restic | Cause, and change |
|---|---|---|---|---|
| `dump` | 2.0 | 0.53 | 1.3 | One thread decrypted, expanded and digested all of a large file, and copied it once more for the archive. Now each chunk is work of its own in the sequencer. |
| `verify` | 2.2 | 0.59 | | It captured the live file anew for each chunk, which on tmpfs goes through the whole file: 45% of the profile. Another 35% were page faults, partly in two zeroed copies of each chunk. Now one capture serves a walker, and equal spans are compared in place. |
| `check --read-data` | 0.79 | 0.46 | 1.15 | Each pack was copied once after it was read |
| `restore` | 0.95 | 0.70 | 1.56 | Only the password |

**Pages of eight chunks.** The sequencer counts what a part will hold from the moment that it is planned. With 64 chunks planned at once it would take its memory for used up, and work only at the front.
A second count for work that has not begun would do too, but a short page needs no change to it. With fewer than eight cores a part has several chunks, so that a distant store still gets eight reads.

**One capture is enough** because each read of the source checks the version again. A file that changes meanwhile is not compared, as before.

In this benchmark `verify` compares nothing with the source, since no version vouches for so large a file on tmpfs. Reading through `mount` takes 4.6 s against restic's 9.8, and was left alone.

**The release's three runs missed twice restic's rate** for `restore` (1.75) and `dump` (1.7). The machine's cores waited 497 s for their host during them, against 0.6 s during the run above. They were not repeated.
The restore from MinIO fared alike: 1.71 times restic's rate in one run on the quiet host, and a median of 1.23 on the other, where 1.3 was wanted.

## On an overloaded host

2 GiB in four files that compress 2:1 (`./dev bench commands_large --repeat 3`). The host was overloaded during these runs.

| Command | Sheaf | restic | Ratio |
|---|---|---|---|
| `restore` | 1.12 (1.09–1.30) | 1.96 (1.73–2.03) | 1.75 |
| `copy` | 1.52 (1.42–1.56) | 8.0 (7.6–9.6) | 5.2 |
| `check` | 0.31 (0.29–0.35) | 0.72 (0.66–0.72) | 2.3 |
| `check --read-data` | 0.74 (0.73–0.74) | 1.58 (1.37–1.58) | 2.1 |
| `verify`, which restic lacks | 1.06 (1.00–1.07) | | |
| `find` | 0.12 (0.12–0.13) | 0.69 (0.58–0.75) | 5.7 |
| `du`; restic's `stats` | 0.12 (0.12–0.12) | 0.67 (0.65–0.71) | 5.4 |
| `diff` | 0.14 (0.14–0.16) | 0.74 (0.73–0.76) | 5.3 |
| `ls -lR` | 0.13 (0.13–0.14) | 0.72 (0.72–0.75) | 5.7 |
| `dump` | 0.90 (0.85–0.93) | 1.56 (1.44–1.57) | 1.7 |
| `mount`, then `tar` of all | 6.5 (6.1–7.1) | 13.3 (12.8–13.5) | 2.0 |
