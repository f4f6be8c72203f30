# Monitoring said that all was well while nothing was saved, and the reverse

**Found by** a tester of the administrator's commands. The only test of the rules had been that the metrics which they name exist.

| It showed as | Cause | Fix |
|---|---|---|
| With the store unmounted or emptied, `up` was 1 and every alert cleared | An empty listing looks like a new repository's | Each collection reads `config`, compares the id, and holds the listing against the ledger's heads |
| A lost ledger was up | Only its runs were listed | It gets the checks that a backup makes |
| `--output` left the old file when the store could not be opened | The opening lay outside the attempt | The file says `up` 0, and the exit code is still 1 |
| A healthy etcd 3.4 was always down | It answers a request for alarms with `{}`, and every answer had to have a header | That one answer needs none |
| A source that was never saved had no series | Sources were known only by their snapshots | The configuration's get `snapshots` 0, on which the old rule fires |
| An unmounted source showed as a gap in its log | Another filesystem was taken for a lost place | It is down |
| Two repositories' files hid each other's series | Nothing named the repository | Files get the label `repository` |
| A tree that a mount had come to hide counted as 0 skipped bytes, night after night | Only the listed entry's own size was summed | The seal sums what is kept below it, in tasks |
| No alert if no check had ever run, and no unit ran `verify` | A rule on a missing series is silent | `SheafNeverChecked`, and a step in the weekly unit |

**What lost.** The label could have been the repository's id, but that is unknown just when it matters, with the store gone. So it is the
location. It could have been on every series everywhere, but a scrape has its `instance`, and scripts match the printed lines.

**Cost.** A collection reads `config` and the heads once more. Each night reads the catalog of what is hidden.

**Test:** `tests/system/commands/test_alerts.py` gives the real output to Prometheus's own `promtool`, with the shipped rules, and names the alerts that
must fire, and no others.
