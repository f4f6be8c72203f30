# An entry stayed listed as closed for ever

**Found by** `test_main_job.py`, which failed twice under load with "listed as closed, which it was not", and by a tester of nights.

**How it showed.** One night rightly closed a file. The next saved its true rights, and still listed it as `closed`, as did every later one. So a restore of a still tree exited with 3.
A loop of frantic nights showed it in 3 of 350. With the object's history printed, the file had neither moved nor changed in either night, and had the mode 0700 and an ACL.
The file of the first failure has the mode 0600. The second failure left no record.

**Cause.** The seal keeps an earlier night's line until the true rights have been read. It took an equal mode and ctime to mean that they had not.
But closing such a file takes only its ACL. And a `chmod go=` in the second of the last change leaves both as they were saved.

**Fix.** The seal compares all rights. And a reading that finds the saved rights to be the true ones takes the line back itself, since it may leave no new record.

**The reverse.** A storm found a closed copy that was not listed. A file had been saved over it, could not be read, and so had inherited the copy, but not its line.
Every inherited copy now brings its line along (`Predecessors::put`).

**Wrong guesses.** The guard was suspected, and so was a rename whose stamp lies before the run and whose record after its first cut.
Each closing of 44 nights with stalling servers was held against the judge's cause of the same kind, and none lacked it. The judge is unchanged.

**Cost.** One lookup in the notes for each private entry that is read again, unless it is a settled file.

**Since 0.7.0** nothing is closed, and this serves only the records of 0.6.0: `test_closed_by_an_old_release.py`.
