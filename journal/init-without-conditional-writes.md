# `init` on a server without conditional writes

**Problem.** Of several `init`s, the one that writes `config` first wins, by `If-None-Match`. Some S3 servers ignore that header, and some answer 501, after which
Sheaf wrote plainly. An `init` that was paused just before that write replaced the config of a repository that had been made, and backed up into, meanwhile. It exited 0, and
every later command said `wrong password`. A proxy in front of MinIO reproduced it.

| Option | Result |
|---|---|
| Read the config back after a while | No fix: a pause can be longer than any wait. |
| Let the ledger decide | Two `init`s may name two ledgers. |
| Refuse such servers | Nothing else in Sheaf needs the condition. |
| Always wait out the listing lag, and stand back for any other note | Safe, but each `init` on S3 takes 30 s, and one that was killed could not simply be repeated. |
| Test the server first, and stand back only if it fails | Chosen. It costs three requests. |

**The test** writes an empty marker, and writes it again with the condition. Only a 412 counts. A server that has passed, and then answers 501 for the config, gets no plain write.

**Standing back.** Each `init` writes its note under `ledgers/`, waits out the lag, and lists that folder. Whoever finds another note removes its own and refuses. Each writes before it lists,
so at most one finds itself alone. Both may refuse, and can then be repeated. An old note counts too, since nothing tells a paused `init` from a dead one. A copy that takes over a new repository
passes over the notes that open with that repository's key. Passing over all that were there at its start would have hidden a second, paused copy.

**Left.** A server that honours the condition in the test and not under faults, as [MinIO can](ledger-not-in-s3.md), is believed.

**Tests:** `tests/system/repository/test_key_races.py`.
