# A password was given, and data went out in the clear

**Found.** A tester of stores: `copy --to-password-file` from an unencrypted origin wrote in the clear. A reader of this
journal: a swapped repository is accepted from a prompt, or if an older plain one had the same password. A tester of the
tools: the copy of a plain repository refused its origin's password, and a new copy took the first line of a PEM file.

**Cause.** The password was dropped where nothing is encrypted, and no client knew what to expect at a location.

**Fix.** That option is refused there, and a given password goes to the copy as it does in `init`. Each account notes in
its cache where it has found an encrypted repository, and refuses an unencrypted one there until it has run `init`
itself, or the note is removed.

**What did not work, and what is left.** An account whose cache has never seen the repository cannot know. Demanding a
flag for every plain repository would close that, and break each script that uses one.

**Tests.** `tests/system/repository/test_secrecy.py`, in which `test_it_is_also_refused_by_an_account_with_a_new_cache` passes since [a command says what it expects](../../a-command-says-what-it-expects.md).
