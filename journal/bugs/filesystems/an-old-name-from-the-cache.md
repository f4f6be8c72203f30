# A renamed file kept its old name on GlusterFS

**Found by** nights on a real GlusterFS with two clients. After `mv draft thesis`, every later snapshot was `complete` with `draft` and
without `thesis`. A file that had moved into a private directory was saved at its open path.

**Cause.** A saved name that a listing lacks is looked up, in case the listing was short. For a second after any call on a file, the
client's md-cache answers for every name that it has known it by, and the listing had just been such a call.

**Fix.** On GlusterFS and BeeGFS, a name that only the lookup finds is looked up again after 2 s, up to three times. The first true
answer also takes the old name out of the client's table. It costs that wait in each directory from which a file was renamed.

**Left.** A client whose cache is set to last longer than 6 s, or a file that is in use through all of that time.

**Test:** `test_a_file_that_another_client_has_renamed_has_only_its_new_name`.
