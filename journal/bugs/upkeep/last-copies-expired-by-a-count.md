# Last copies expired by a count of nights

**Found by** a reading of the records, and testers of short nights and of the operator's tools. The oracles demanded the loss.

**Cause.** A file left `~lost` after two rounds, whether or not those had proved anything. Other ways out left no trace either, so `forget` removed the last snapshot with the file.

| How it showed | Now |
|---|---|
| A directory that keeps moving; a move into a subdirectory of a closed one | No rounds. The file stays for 30 days at least. The snapshot before is then in doubt, and `forget` asks. |
| The old path of a lost file is excluded | The same doubt |
| A stray file lies on a bare mount point | A doubt until that filesystem is seen again |
| A directory above hidden files is missed once | A doubt until those are seen again |
| The newest manifest is lost | The newest that can be read hands its doubts on, and is in doubt if it has a `~lost` |
| A later night of a rescan forgot that a crossed mount's ids go by path | The [lineage](../../lineage.md) hands that on |
| A closed directory that changed daily kept every snapshot | No doubt is opened for what `~lost` holds |
| Where ids go by path, or in an image, a new file took the id of one that had moved out of sight | A file that has changed there counts as dropped, and its old copy waits in `~lost` under a stand-in |
| A plain user's backup dropped a directory that was renamed and then covered by a mount | A listing shows the covered inode's number to anybody. The saved directory with that number is kept as hidden. |
| A crossed mount with a stray file came over a saved directory, and `forget` took the last copy | A doubt |

| Option | Why not, or why |
|---|---|
| Count only rounds in which the file's old project is proved | It may have moved to another, and can dodge proofs that come on different nights |
| A doubt for each night that expires | A busy source without a log would keep every snapshot |
| Keep it in `~lost` until a person answers | Each night writes all of it again, without bound |
| **Let the old nights go together, once a month** | One snapshot and one question a month, and nothing under 30 days old is given up by the answer |

**What it costs.** That proved too much for busy sites, and [a later rule](../../when-a-lost-file-counts-as-deleted.md) gives files up after three whole rescans. Without it, on a source that is never seen whole and whose ids do not open, deleted files stay for 30 to 60 days, not two rounds, and each night writes their rows again (about 6 s for 100,000, by [the earlier measurement](../../lost.md); not measured anew). `forget` there exits with 3 once a month.

**The seeded test found another bug.** Ids in `~lost`, and stand-ins, were drawn from the snapshot's sequence. A copy numbers its snapshots anew, so backups that went on in one gave a directory two names. The base's stamp now goes into them too.

**Two wrong steps,** which a tester found. The doubt about an expired file ended once its directory was listed, though the file was unreadable or a mount covered it: it now takes on each new blind place. And counting a crossed image among the ids that recur stopped all thinning beside an unreadable directory, so that was undone.

**What those last three cost.** Where ids do not last and no night is whole, every version of a file stays for a month or two. A plain user cannot see an inode's generation. So if a new mount point gets the number of a directory that was deleted that day, the old files are kept as hidden, and nights are `partial` until the mount is excluded or crossed.

**What cannot be mended.** Where ids go by path, a listing has no numbers. `mv a b` and `rm -r a; mkdir b` then answer every call alike once `b` is covered, so the night is `complete`, and only the doubt keeps the snapshot before. The same doubt serves a plain user on Lustre, whose listed numbers are folded from the ids.

**A simulation found another way.** After a clock had fallen back, a round that ended before a short night counted as one after it, and `forget` took the snapshot before that night. A round now settles no night with a higher sequence.

**Tests.** `Seasons.*`, `Lost.*`, `LostBehindErrors.*`, `test_last_copies.py`, `test_reused_names.py`, `test_a_directory_that_is_renamed_and_then_covered_keeps_its_last_version`, `test_blind_places.py`. `LostOracle`, the oracle of mounts and the storms' checker now demand a copy for as long as the file lives. `LostOracle` lets one leave `~lost` only after 30 days or an exclusion, and then demands the doubt on every night.
