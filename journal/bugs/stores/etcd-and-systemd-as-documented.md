# The code disagreed with etcd's and systemd's documents

**Found by** a tester of clusters, a tester of outside systems and a tester of administration.

| How it showed | Cause | Fix |
|---|---|---|
| After etcd was restored from its snapshot, a running backup tried again for ever. | A restore makes a new cluster, and any but the first was taken for a stray member. | When only strangers answer, the endpoints vote anew. If they choose another cluster, every call fails, and names the way on. |
| On etcd 3.5.28 and 3.6.9 no backup ran, and `sheaf_up` was 0. | Those tell only root the members and the alarms. | The cluster's id then comes from a read of Sheaf's own prefix, and refused alarms are not known. A proxy plays those releases; they were not run. |
| A first copy of many snapshots failed with "request is too large". | A run's result lay in its record. | A result of over 16 KiB goes to the store, until the next prune. |
| The units did not find the AWS profile. | systemd sets `HOME` only for a unit with `User=`. | The units have that, and without `HOME` the account's home counts. |

Going on with the new cluster was not chosen. Its versions mean something else, so a swap that was prepared for the old one could succeed on another record.

**Tests.** `test_etcd_as_documented.py` and `test_home.py`.
