# Commands that destroy the keys or the config

**Found.** A tester of stores ran two `key passwd`, or two `key remove`, at once, and no key was left. An `init` that
was paused overwrote a repository in use. A `copy` that was refused had already deleted its target's config.

**Cause.** Each command looked once, and deleted later by that look.

**Fix.** A key command chooses what it will remove, then adds a key, then removes. Nobody can have chosen the key that
was added last, so one is always left, also after a kill. `key remove` adds a spare of the key in use for this, and
drops it if that key is still there. `init` only adds objects until it has written `config` if absent; the winner clears
what it had listed beforehand, and a loser only its own. `copy` judges an unused target by all that it holds, before
anything is written.

**What did not work, and what is left.** Ordering the keys by their times of creation trusts two clocks, and writing a
key again afterwards does not survive a kill. An S3 server that ignores `If-None-Match` left `init` a window of one
request, [since closed](../../init-without-conditional-writes.md).

**Cost.** `key remove` needs the right to write.

**Tests.** `tests/system/repository/test_key_races.py`, `StoreContract.PutIfAbsentLeavesWhatIsThere`.
