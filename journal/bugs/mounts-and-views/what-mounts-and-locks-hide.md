# What a mount covers or a lock hides

**Found by** a tester of mounts.

| How it showed | Cause | Fix |
|---|---|---|
| With `--cross-mounts`, a new mount dropped what it covers, unlisted | Only a mount that went was noticed | `hasOtherMount` notices both |
| A directory that was renamed and then covered lost its last version | Only the name's own row was asked | As root, a private copy of the mount shows what is covered. The listed number alone would not do: a new mount point often gets that of a deleted directory. A plain user's run still loses it. |
| `/dev/null` over a file dropped its copy | The types had to be equal | Only directory or not is compared |
| A locked directory's symlinks became cipher text | `readlink` succeeds without the key | Such a target is known by its form, since a symlink cannot be asked for its key |
| `skipped` called a directory kept that was never saved | One text for `hidden` | Another where nothing is saved |
| One hung mount stopped the whole backup | A call on it cannot be given up | A thread of its own asks first (`pulse.cpp`); after 30 s the mount is unreadable. A status by name no longer asks what is mounted there. |

**Nights from a log**, as a tester of sources found, never looked at a mount point again, since an unmount makes no record. What it had covered stayed out until the rolling rescan. Each such name is now looked up every night.
And where a record named a saved directory that a mount covered, the mount's stand-in replaced it. It now stays, and is listed.

**Tests:** `tests/system/backup/test_gone_or_hidden.py`.

The plain user's case [was mended later](dropped-beneath-a-new-mount.md).

## A bound file that a view never showed

A tester of fixes bound a file over a saved one, with `--cross-mounts` and a view. The shortcut for an unchanged file knew a mount by its id alone, and the view has none there, so the covered file stood for good.
It now asks for the mounts that the view lacks. **Test:** `test_a_file_that_is_bound_over_a_saved_one_is_seen_from_a_view`.
