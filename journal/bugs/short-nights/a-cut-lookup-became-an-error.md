# A lookup that was cut short became an error

**Found by** `simulate nights`, seeds 9411074, 9700234 and 9701165: a snapshot had a [blind place](../../blind-places.md), though nothing was unreadable.

**Cause.** A directory had moved, so that a name in it was no longer excluded. The catch-up looks such names up again, for a few rounds, and calls what is
still wrong then an error. A night that closes at once answers no lookup, so it used up the rounds without asking anything, and then wrote
`EAGAIN` over the name's pending note. The snapshot counted an error, and `forget` would have kept the night before for it.

**Fix.** If the run may ask for no names, the name stays pending.

**Wrong guesses.** The rule for blind places was suspected first, but it was right about the note that it got. The seal turns pending notes into
`EAGAIN` too, but only those of objects, and this was a name's.

**Tests:** `MovedInACutNight.ANameThatIsNoLongerExcludedIsPendingAndNoError`, `Simulator.ALookupThatIsCutShortMakesNoBlindPlace`.
