# Judging closed entries

This is history: since 0.7.0 [no checker accepts a closed entry](judges-without-closed.md).

A backup may save an entry closed to others if its path may be more open than where it was read. Three checkers must tell a needed closing from a needless one.
Two of them had been widened after failures that nobody traced, until nearly any move was a cause. Meanwhile a tester found that a plain `rsync -a` closed public files. No checker had noticed.

**The method.** Begin with the strictest rule: a true guard was gained or lost. Run seeds, trace the failures, and add only causes that are facts of the record.

| Checker | The strict rule | What failed, and what was added |
|---|---|---|
| Oracle of mounts | A directory on the way changed its mode, or the entry moved past one that was closed, removed or unreadable. | 18 of 150 seeds. Four were traced, and the others' lines looked alike. With a log: a lost link, and a newborn directory, whose rights no record gives. Without a log or openable ids: a new parent that has moved too. Then 300 seeds passed. |
| `simfs judge` | The same, less the guards that both places share. A file must have changed, or been open for writing. It may be root's only if others could write to it. | Nothing, in 48 frantic nights with about 20,000 closings. The servers' journals had the opens all along, so the excuse "the truth has no opens" was never needed. |
| Storms | The file must have its own `closed` line, and in a complete night its cause must lie within that night. | 90 untouched files in one snapshot. A cut night without its log had closed their directory, and the next took that for a guard which their last copies had lost. That is safe, and is now a cause. |

The lost link, the moved parent and that chain are closings which Sheaf could avoid with more work. They are listed, and the next whole night mends them.

**What it caught.** Within the hour, the stricter judges failed three new rules of the guard that closed too much. They also refuse one fix that is needed:
for a file that is rewritten as its directory is opened up. That fix waits for its cause to be stated in the judges, and the leak was a known issue.

Storms also read each snapshot's list before they restore it, so a failed `skipped` excuses nothing. And they hold each extract against all earlier nights.
