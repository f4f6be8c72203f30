# Damage outside the snapshots, and two accounts in one repository

**`check` called a repository sound that could take no backup.** It read only what snapshots refer to. A flipped bit in a run's
record, a head, a key or the note of the ledger passed. Flipping a bit in one object of every kind found a worse one: a damaged
record of caps outlived `abort`, which its own message advised, and stopped every later backup of that source.

Now `check` opens every record. The question was what should fail it, since a check that fails for ever gets ignored. A
*problem* stops a backup or a password, and its message names a command that mends it; the test runs those commands. A *warning*
needs no action: a timeline costs a report its charts. A lost ledger is a warning too, because the store alone must pass.

**A damaged key read as "wrong password"**, since scrypt and GCM cannot tell the two apart. A key now ends in a checksum. It is
only used to explain a failure: a key with a flipped date still opens, so the checksum locks nobody out.

**Root's backup locked the repository's owner out**, as objects are 0600 in folders of 0700.

| Way | Trouble |
|---|---|
| Refuse to run as root | Root is who can read the source. |
| `chown` after making | A crash in between leaves the lockout. Mending that on the next run means `chown` on paths in a user's directory, which a link can point anywhere. |
| Make it as the folder's owner (`setfsuid` around `openat` and `mkdirat`) | None found. It costs root an open and a stat for each object. |

The first two were only reasoned about. The test found a wrong guess in the third: `init` makes the ledger before the store, so
giving the ledger's missing parents away gave root's own new repository to the owner of the directory above it.
