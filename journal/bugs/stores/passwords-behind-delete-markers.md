# A removed password still opened a versioned bucket

**Found by** a tester who held Sheaf against the services that it uses.

**How it showed.** A `key remove` that lost the store between the delete marker and the old version could not be repeated: "there is no key".
A `key remove` without the right to delete versions left its spare copy of the caller's own key, unnamed, so that password outlived a later `key passwd`.

**Cause.** Key commands went by the plain listing, in which a delete marker hides a key. The spare's purge was not looked at.

**Fix.** `Store::listRemoved` shows the keys behind markers. `key remove` finds them by id, and both commands end by purging or naming each one, after the listing's lag.
A purge also deleted markers and versions in one request. Had only the marker gone, as under a lock, the key would have been current again until the next request. Markers now go last.

**A trap.** A key that has lost one half of its pair also lies behind a marker. Purging it by its id would remove a live password, perhaps the only one.

**Cost.** In a versioned bucket those two commands wait once more for the listing's lag, 30 s by default.

**Tests.** `tests/system/repository/test_key_versions.py`.
