# One list of the kinds of stored object

**The problem.** A review of 0.4.0 counted 81 lines in 38 files that spelled a store's folders out. Two arrays said which kinds have
twins and which belong to a run, and three places asked whether a key holds contents. Tape, Object Lock and a new way of placing
packs each add a kind, and would have had to find them all. `Store` also had no call for a size, and 14 of its 20 methods had
defaults, so a wrapper that forgot `listingLag()` compiled and was wrong.

**The list.** `store/layout.h` has one constant for each kind, with its prefix and its three traits.

| Option | Outcome |
|---|---|
| `format/layout.h`, as the review sketched | Not possible: `table` makes the keys of segments, and the S3 store asks whether a key holds contents. Both lie below `format`. |
| An enum, with a table of traits beside it | Not built. Each use would have been a lookup, and the two can fall out of step. |
| A constant for each kind | Chosen. A sink's `newKey` takes one, so a misspelt kind no longer compiles. |

**A size without reading.** `Store::size()` is `fstat` on a directory. It opens the file first, since a plain `stat` on NFS may answer from
the cache. On S3 it is `HEAD`. An answer to `HEAD` has no body, so a 404 does not tell a missing key from a missing bucket, and a 500
does not tell rot from an outage. Rather than write the rules for failures a second time, any answer but 200 is followed by a read of
the first byte, which goes through the rules that there are.

It replaces three tests of existence, of which two read no bytes from a directory but the whole object from S3, since HTTP has no empty
range. **It does not replace the read of a pack's last byte** at the seal. The plan was that it would. But MinIO can answer `HEAD` from its
metadata when the parts are gone, so the proof would have become weaker for every site in order to serve those with tape. Only objects
that are known to be cold should get the weaker one.

**Wrappers** derive from `ForwardingStore`. The local copy behind `mount` had passed on 8 of the 20 calls.
