# One command for the morning

**The problem.** The morning took `projects` and `status`. The second exits with 0 whatever it shows, and neither knew of space or of upkeep that had stopped. Only a site with Prometheus learned of those.

`status --check` goes by the alerts' limits, but for one rule that never checked repositories get 15 days too. It lists only what somebody can mend, so that it can be green again the next day:

- A mass change or a vanished project counts on the first morning. `projects` names it for longer.
- A retired source has no concerns, and only one metric.
- An origin does not judge its copies. It could note each push, but a copy that was made once would then be late for good.

A backup that meets a full disk leaves word in the ledger, which may be on that disk. Using the reserve for that was rejected: another source's backup could take the room, and `forget` needs it. The failed upload's draft usually leaves enough. Otherwise `status` sees that the disk has under 1 MiB.
