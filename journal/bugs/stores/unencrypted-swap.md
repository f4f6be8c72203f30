# An unencrypted repository in the place of an encrypted one

This entry was written afterwards, from the commits and their tests. They show one design and no measurements.

**The problem.** `config` is plain JSON, and says whether the repository is encrypted. If it said no, no password was asked
for, and one that was given went unused. So whoever could write the store could put an unencrypted repository there, and the
next nightly backup stored every file in the clear and reported success. docs/format.md listed this as something that the
store's holder could do.

**What did not help.** "Test the repository's commands, and checksum the config" (24598d9) had given `config` a checksum. It
needs no secret, so it finds damage and stops no forger. Nothing else in the store can vouch for `config`, since the forger
writes all of it. The one thing that the forger lacks is the password.

**The choice,** in "Refuse an unencrypted repository that the given password did not make" (03f437e): whoever gives a password
expects secrecy.

- `init --no-encryption` writes a key too, if a password is given by file or environment. So a site that has
  `SHEAF_PASSWORD` set everywhere can still keep an unencrypted repository on purpose.
- A command that is given a password opens an unencrypted repository only if the password opens a key, **and that key holds the
  secret that `config` shows**. The real key files are no secret and can be copied in, as the test does. They are sealed to the
  old repository's id and hold the old master key, which the forger cannot put into `config`.

**What is left.** A user who types the password at a prompt gives none beforehand. After a swap there is no prompt, and that is
the only sign. An older unencrypted repository that was made with the same password is accepted. Closing either takes a record
on the client of which repository to expect, and Sheaf kept none until
[passwords-and-the-clear.md](passwords-and-the-clear.md).
