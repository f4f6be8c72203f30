# One empty member of etcd became the ledger

**Found.** A tester of stores, and a reader of etcd's source. With authentication on, or while the other two stood
still, a member that had come back empty was believed, and `rebuild-ledger` wrote to it.

**Cause.** The first request went out before the vote, refusals did not vote, and one vote of three was enough.

**Fix.** Each endpoint is asked for its cluster's members before any request that counts. A cluster is chosen by a
majority of the endpoints, or, while no other answers, if its members number at least half of them. The others are then
left alone for ten minutes at a time.

**What did not work, and what is left.** Refusing a foreign answer was not enough: the stray passed its health probe,
got the next write, and used up the budget of repeats, so that backups hung. A plain majority would have refused a
client that reaches one member of a sound cluster.

**Cost.** Two small requests to each endpoint at a process's start, and half a second if one is silent.

**Tests.** `test_an_empty_member_is_ignored_where_the_others_want_a_login`,
`test_an_empty_member_is_not_believed_while_the_others_are_silent`.
