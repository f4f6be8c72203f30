# `check` claimed more than it had seen

| Found | Cause | Fix |
|---|---|---|
| `--read-data` passed a pack that had been sealed anew with other bytes | It authenticated blocks, and knew only which ranges of them were in use | While it marks those ranges it also writes the digests, sorted by pack, for the packs that it may read. Only the files that fail are named. |
| A check that was resumed after weeks gave a fresh date, and so did a drill | Both were dated by their conclusion | The run's parameters hold its start. The quick check that follows a resumed one keeps that date. |
| Contents whose disk was away were "damaged", with the message "it is cut short" | Reading by ranges swallowed the store's error, and the empty result then failed to parse | That error is a type of its own, `Unserved`. Such files "could not be read", and `copy` advises no `forget` for them. |
| The manual said that a check lists archived packs, and a plain one passed with all archived | It reads no bundle that is listed at its full size | It says so in its output, and the manual is corrected. A request for each bundle would end what makes a plain check cheap. |

Reading each file through the restore's reader would have been shorter, but reads a block once for each task that has a file in it. Sorted by pack, each is still read once.

`Unserved` keeps the fault of damage. With a fault of its own, every reader that goes on to the next file, and the backup that stores it again, would have needed a second case.
A restore's remark for such a file is still of the kind `damaged`; its message tells the cause.
