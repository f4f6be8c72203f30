# The vault's guards missed junk

**Found by** a tester of vaults.

| How it showed | Cause | Fix |
|---|---|---|
| 100 harmless snapshots hid one with scrambled files | One sample served them all | Each has its own |
| A snapshot without names raised no alarm | Only records were compared | Each new catalog gets the audit of `check` |
| Removed links and empty files did not count | Only contents did | Every type but directories does |
| 120 MB of link targets passed `--max-new 1M` | Only packs were measured | New segments and manifests are, before any is stored |
| A plain copy asked a server that its origin had named | Only a vault refused | No copy asks for a log, or compares with a server's URL. A plain copy still compares with a path. |

**What it costs.** A pull into a vault reads the names and objects of its new snapshots once more, and up to 64 small files for each snapshot and task. Neither was timed.

**A wrong guess.** The first unsound snapshot seemed to make the count of the later ones needless. The seeded test showed that the snapshot before a real drop was then not held. Both are now.

**A wrong step.** Counted in the whole, many empty files hid scrambled small ones. A second reading found that. The files with contents now have a share of their own too.

**Another.** The audit left out the notes, which excuse what a backup has skipped. So one busy or unreadable file made each catalog "unsound", and rang the alarm at every pull. A tester of the operator's tools found that before any release had it.

**Tests.** `Vault.*`, `test_pulls.py`.
