# `copy` makes no repository

**The problem.** With the copy's disk unmounted, `copy` made a new repository beneath the mount point, filled the root disk, and exited 0.

**What was tried.** [Four guesses](bugs/copies/copies-from-a-read-only-origin.md) were added one after another: a note in the origin, one in the account's cache, the look of the directory, and `/etc/fstab`.
Each closed one case. A mount point with stray files still looked like a new place, and no rule can tell the two apart.

**The decision.** Only `init` makes a repository, and the first `copy` takes over one that was never used, as it already could. That deletes about 100 lines, and costs a site one command, once.
An option `--init` was turned down: it would end up in the nightly script.

**Test.** `test_copy_makes_no_repository` has the five places that the guesses were made for, and a plainly new one.
