# A raised count of links stayed

**Found by** seed 8301698 of `Churn.KeepsThemWithFanotifysLog` on 0.6.0, the only failure among 2,500 new ones: a quiet night had two links in the record of a file with one.

**Cause.** fanotify does not say which name a replaced file has lost. If that happens after the cuts and before the file is read, the snapshot rightly has both names, and the reading has one link. The seal raised the count to two, but left the record settled, with the version of the reading. So each rescan found the file unchanged, and kept the count.
Names and bytes were right. But the count could have vouched for a second name that a later move made up.

**Wrong guess.** The mock was suspected, since real versions cover the count. They do, but the stored version was that of the file with one link, so a real filesystem answers alike.

**Fix.** The seal uses `raiseCount`, like the two other places that raise one. The next night then reads the status again. The seed passes on 0.6.0 with that one change.

**Test.** `HiddenVictims.ACountOfLinksThatWasRaisedIsReadAnewOnTheNextNight`.
