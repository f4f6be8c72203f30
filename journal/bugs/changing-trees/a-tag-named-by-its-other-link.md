# A list that named another link of a cache tag left the directory out

**Found by** a tester of sources. The tag was spoiled through its other name, and the `complete` night still lacked the directory's files.

**Cause.** A hint was taken for a tag's by its name alone, though one link of a file is promised to be enough.

**Fix.** With `--exclude-caches`, each file that a list looks at is identified, and every directory that has it as its tag is rescanned.

**Cost.** With that option, two more calls for each `look`.

**Test.** `ChangeList.AnyLinkStandsForACacheTag`. The tester's script failed before the fix.
