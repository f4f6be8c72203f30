# A bundle that seemed unused

**Found.** Once, a test flipped a bit in the only snapshot's bundle, and `check --read-data` found no damaged file. It said "no snapshot uses it", so we guessed that the run had read its files twice, and had the test flip every bundle.

**That guess was wrong, as far as we can tell.** Over 450 such backups stored nothing twice, and nor did one that a gap in its log made start over. But a slow run ends a pack at each report, and the test's files are of one size.
With two packs of equal length, the bundle's middle is the first byte of the second one's header. The catalog has a copy of that, so a flip there costs nothing, and gives just that message.

**Fix.** Tests flip a bundle at 0.618 of its length, and the message says "that part".
