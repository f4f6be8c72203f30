# A file that was written just before a view was listed as written in it

**Found by** a full run of the tests, once: a file was written less than 20 ms before `--make-view` began, and was listed as `written_in_view`.

**Cause.** The kernel stamps files by a clock that lags by up to a tick. So a stamp within a tick before the command's start may belong to a write after it, and Sheaf rightly doubts such a file. A script that writes and then starts a backup lands there by itself.

**Fix.** Sheaf waits 30 ms before it notes the start and runs the command. To narrow the margin would have missed true cases. It costs 30 ms for each view.

**Test.** `Views.WhatWasWrittenJustBeforeTheCommandIsNotDoubted`.
