# A write beside a removal failed on MinIO

**Found by** `StoreContract.WritesIntoAFolderThatIsBeingEmptied`, which failed in about 3 runs of 100 on a loaded machine, and so now and then in CI.

**Cause.** MinIO keeps prefixes as folders, and a removal takes the empty ones along. A write that has just made its folder is then answered with
`AccessDenied`, and Sheaf repeats it. That worked for a plain PUT. But since [every object is an upload](one-version-of-a-key.md), the request is the
completion, and MinIO drops the upload as it refuses it. The repeat met `NoSuchUpload`, and the key counted as spent. Jobs then take a new key. A command has
none, so its write could fail beside a removal in the same folder.

**A wrong guess.** The failing test ran through a proxy that denies objects, so I first blamed the look for the object after a lost answer. It fails as often
with no proxy. Printing the first answer showed the refusal.

**Fix.** After an outright refusal, and only if the object is absent, a command begins a new upload. A completion that was not answered still spends its key.
Jobs keep taking new keys in both cases: a member that crashed in the same moment might keep a part of the refused version, and contents have no twin.
With the fix, 240 runs of the test passed under the same load.

**Test.** `test_a_command_writes_again_what_the_store_has_refused_and_dropped`.
