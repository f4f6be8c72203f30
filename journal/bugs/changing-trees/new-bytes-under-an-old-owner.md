# A file got new bytes under its old owner and mode

**Found by** a tester's record of a cluster under faults. On bindfs, a file that was saved by rename while it was read had the new bytes and time, and the old group.

**Cause.** A file that changes under its reader is tried as a growing one. That moves the saved instant to a later look, but took only the size, the times and the version from it. Where ids go by path, nothing shows
that it is another file by then. With lasting ids, a `chmod` between two appends went the same way.

**Fix.** `Ends::adopt` takes the mode, the owner, the group and the xattrs too, by the rules of a first look. The count of links stays, since the audit holds the names against the first look's.

In a trial on bindfs, the next night corrected all ten records that were wrong already.

**A first mend** skipped those rules, and a tester found two faults in it. A plain user's night dropped the `trusted.*` xattrs that root had saved. And where the owner could not be seen, the new mode went with the old
owner, which restored a file as setuid root.

**Test.** `Growing.TheOwnerAndTheModeAreThoseOfTheVersionThatIsSaved` failed before.
