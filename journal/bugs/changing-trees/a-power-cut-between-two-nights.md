# A metadata server's power cut between two nights left no gap

**Found by** a tester who cut the power of simfs's servers under a cluster, and by one who played nights. Users overwrote 20 files, the metadata servers lost power, and the next night was `complete` with none of the edits. In the other scene a server undid a rename and stayed down until the night had ended, and later `complete` nights lacked that directory.

**Cause.** The servers' lives were compared only within a run. Between runs it was only checked that the logs continue from the last cut, which a later lost tail leaves standing. [The earlier fix](undone-changes.md) took every lost record for an undone change. A write is none: its bytes are on a data server.

**Fix.** A snapshot stores each server's life, and the next night takes another for a gap. A silent server's life is handed on as it was. simfs keeps its life when a server is only killed, so that costs nothing.

Lustre cannot tell a failover from a power cut, and its nights already know how to check every file. So there a new life makes all files due, and not a rescan. That was so with a list of open files, but with `OPEN` in the mask only for the first restart. With `--rescan-every 0` nothing would check them, so it is a gap.

**Costs.** Eight bytes for each log. A reboot of a simfs server's machine costs a rescan. The first night after a snapshot of 0.7.0 has nothing to compare with.

**Wrong guess:** that a power cut at each step of a night would show the missing lives. It passed without them, since the renames that it undid made the cuts differ. It now also plays a cut that takes only a write's records.

**Tests:** `ServerLives.*`, `FaultAtEachStep.TheNightAfterAPowerCut*`, and `test_source_power_cut.py`. The simulator's nights cut a server's power at any call and between nights.
