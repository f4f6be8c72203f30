# The baseline

Speed is compared with 184e464, "Bound the fibers of a tree survey over all its threads". It was the head when the measuring
began, and `./dev demo` passes on it. Its parent could not finish `simfs diff` on 32 cores. Each part had been tuned as it was
built, so this is no naive first version.

| On 32 cores, three runs | Files a second |
|---|---|
| A full run of 6 million tiny files, quiet host | 905,000 |
| A full run of 20 million, busy host | 717,000 |
| A night with 200,000 of those changed, busy host | 69,000 changed files, or 6.9 million of the tree |
| A restore of 2 million, quiet host | 379,000 |

Commands, ranges and the other rows are in [performance.md](../docs/performance.md). The newer commit's benchmark scripts ran
both commits' programs.
