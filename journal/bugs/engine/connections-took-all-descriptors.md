# Connections to S3 took all descriptors

**Found by** a trial at the system's limits. With 4 jobs of 8 walkers and 96 descriptors, a night had not ended after 45 s, in 2 runs of 2. It takes 3 s without the limit. With 72, no job could start a walker. [Giving up the cache's links](the-cache-took-the-leads-descriptors.md) had not mended it.

**Cause.** A connection takes three descriptors, two of them libcurl's own. A job has two clients of the store, and each opened up to 32 connections and kept them. Once those had filled the table, the lead could open neither its ledger nor a member's link, and nothing was ever closed.

**Fix.** A client has one connection for every 16 descriptors beyond 48, and at least three. Other requests wait for those. And since the walkers start first, a job on such a store has one for every 4 descriptors beyond 64, and at least two. Without that, nights with 72 descriptors still lost their leads.

**A second cause.** With 72, 2 or more nights of 10 still never ended their rolling rescan. No job could start a walker for it. The stage's walkers make room after 2 s, but the jobs stole the tasks from each other every 1.3 s, and each loss began that wait anew. Now it does not. A second walker also needs only 12 spare descriptors in place of 32, which alone left 1 night of 10 hanging.

**What failed.** The first try opened a connection only if the lowest free number left 40 to spare. Any hole low in the table passes that test, and the connection's other two descriptors go to the top. With 72, each job still came to 17 connections, and 2 nights of 2 did not end.

**Cost.** With a hard limit below 560, a client has fewer than 32 requests under way.

**Test:** `test_connections_to_the_store_leave_descriptors_for_the_rest`.
