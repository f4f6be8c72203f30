# Nights from Lustre's log missed changes

**Found by** a tester of outside systems, from Lustre's source and on a mock.

**Stripes.** Up to 2.15 the parent in a record is the stripe, which the catalog lacks, so every new name in a striped directory was dropped. `LustreNames` translates each parent once.
A client may or may not open a stripe by its FID (`lmv_unpackmd` refuses its layout), so it asks the server for the path, which leaves stripes out (`mdt_path_current`), and checks that the
directory there has that stripe. If it cannot tell, that is a gap. It costs one open for each directory that the log names.

**Encrypted names** were looked up as logged. Now the directory is listed for the object's number. A name that was lost needs no translation, since all of the object's old names are looked up.
A file that moves there after the cut may get a logged name in that one snapshot.

**Opens** for writing were thrown away, and are now changes. With the default mask nothing is logged until the close: that stays a known issue, and the rolling rescan finds it.

**Not a bug:** a write through an open handle that is found and not counted in `missed_changes`. A file that changed in the last two days is looked at each night, so nothing was missed. An older one is counted.

No real Lustre was run. **Tests:** `tests/system/test_lustre_mock.py`.

**Open: a power cut that undoes a change which the walk has seen**, before any part of the run has read its record. The snapshot keeps the undone name until the rolling rescan finds it.
No fix was built. A cut after each walker's report would narrow it, but the copier clears past such cuts, on Lustre each costs a scan of the log, and a crash between the look and the cut still goes unseen.
Closing it takes a count of each metadata server's crashes, which Sheaf does not have. `test_source_power_cut.py` shows it. Also open: a record that is lost at the very end of a log.
