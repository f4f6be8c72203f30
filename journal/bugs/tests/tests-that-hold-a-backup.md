# Whether a held backup can fail another test

`held_at` stops a backup in an open, by leaving a fanotify permission event unanswered. It was thought to stall every close of a fanotify group on the machine.

**Measured,** with a hold of 4 s and four other groups: of three that watched the held file's filesystem, one waited for the hold to end. The group on another filesystem did not.

So a backup of another test can wait, as it ends, for as long as one hold lasts. Holds last for a few renames, mounts or signals, and none waits for another test's backup. Nothing was changed.
A body of `held_at` must stay that short.
