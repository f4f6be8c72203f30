# A file kept more names than links, and nothing owned up to it

**Found by** the simulator, in one of some thousand seeds of `simulate nights` (2180). It has not been tried on real processes.

**How it showed.** A short night left a file with several links pending, with a count of 0, which means unknown. The next night had no log, and could not list the file's directories. Its `partial` snapshot had both names, the count 0, and a note that was neither pending nor an error. The file had no contents, so no restore was wrong. But nothing judged such a file's names, whether they were true or not.

**Cause.** A pending file behind an error becomes `unreadable`, and no error itself. The audit sees only records that the night has written, and the check of skipped files took only those that were busy or had left their names.

**Fix.** That check takes these too (`hasSurplusNames`), so their names are arbitrated like any others that errors hide.

**What failed.** To call the file an error. The simulator objected that no outage explains it, and arbitration has a rule for the case already.

**Cost.** One lookup for each such file, and a round of repair if one has too many names.

**Test.** `SurplusNames.ErrorsHideAPendingFileOnTheNextNightWhichHasNoLog`.
