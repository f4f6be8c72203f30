# `init` made an unmounted repository anew, or left a source's own one unencrypted

**Found by** a tester of the operator's tools.

**How it showed.** A site added a source and ran `init` while another source's disk was away. The next nights went beneath the mount point, and were hidden once it was back.
And `no-encryption` at the top, meant for an old repository, overruled the new source's `password-file`.

**Cause.** `init` takes all repositories of a configuration, and an empty mount point looks unused. A source's own repository inherited that setting.

**Fix.** A machine notes in its cache each directory that it has used with a configuration. An `init` of several makes none of those anew. No rule without such a memory works, since both places may be empty.
A source's own password drops `no-encryption`.

**Cost.** A repository that was made unencrypted by that mistake is now refused, until the `password-file` goes or it is made anew.

**Tests.** The last two of `test_own_repositories.py`.
