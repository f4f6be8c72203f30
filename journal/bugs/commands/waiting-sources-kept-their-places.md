# Sources that waited kept a sound one from starting

**Found by** a tester of clients, with 32 configured sources on a simfs that was down, and one on a local disk.

**How it showed.** "home was not reached", in every night of the outage.

**Cause.** A source whose server is away had learnt to wait until `--stop-at`, and it kept one of the 32 places meanwhile.

**Fix.** Its process gives up the place after each failed try, and asks for one before the next. Those that try again go in turn, after all that have not tried yet. So the work stays bounded when the server returns.

We weighed ending the process and starting it again later. Its patience, its last error and its word for `status` would all have had to move to the parent.

**Cost.** Each waiting source keeps an idle process, and these have no bound but the number of sources.

**Left.** A source that hangs in the middle of its work, or in a site's command, still keeps its place.

**Test.** `test_sources_that_wait_leave_their_places_to_a_sound_one`.
