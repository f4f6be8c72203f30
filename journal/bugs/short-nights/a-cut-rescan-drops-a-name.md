# A cut rescan dropped an untouched name

**Found by** a tester of short nights, about one night in a hundred: an `incomplete` snapshot lacked a name that nobody had touched, and listed it as
`slipped`. Another tester showed it with `cp -al a b; rm -r a` and a short night. `EqualNights` shows it within its first hundred seeds.

**Cause.** A file had two names in the last snapshot, and had lost one. The night read its new count of links, but could not vouch for either name: their
directories were pending, or the root was, or one lay in a removed directory that was kept at its last place. Three places then kept as many names as
the count allowed, and chose by rank: `Tidier::trimNames`, `settleFile` of the passes, and the catch-up's ranking of doubted names. The same happened the
other way round to a pending file that had gained a link, since its count was from an earlier night.

**Fix.** While a run closes, a name is given up only if as many others were seen as the file has links, by tonight's count. Otherwise the file keeps
all, and is pending (`keepsAllNames`). The catch-up leaves that choice to the seal. A file that is postponed without a look has no count, and a
directory that has only kept its last place counts as unseen.

**Wrong guess.** "The file has one link" suggested that links were not involved. It had one by then.

**Test:** `EqualNights.LoseNothingGainAndEndComplete`, which requires each morning every name whose whole way still stands.
