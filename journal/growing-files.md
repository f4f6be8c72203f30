# Files that grow

## The problem

A 200 MiB log that got one line a second was never saved. Its version moved during each of four attempts, so every night
listed it as busy and ended `complete`. The output of a week-long job is exactly such a file. The seeded test of mounts
then showed the same for small files, in 1% of its seeds: a file that is appended to between any two calls never gives
one reading under one version.

## The proof

A version cannot vouch for such a file, so two readings do. Every byte is read once before some instant and once after
it, and the size is taken at that instant. If they agree, the file held those bytes then, unless a byte changed and
changed back. A small model of a file of cells, with a writer that runs between any two calls, showed what else is needed:

| Simpler rule | What goes wrong |
|---|---|
| Each range is read twice by its own task | Chunk 0 is read twice, the writer changes chunks 0 and 1, chunk 1 is read twice. No instant lies between all readings. |
| One reading, if the file "only grew" | An overwrite between two chunks looks like a file that was so all along. |
| Catch up until nothing is unread | With an append before every call it never ends. Hence four laps, and then `prefix`. |
| An old digest that differs skips the file | The snapshot keeps that digest, so the file is skipped for ever. Tonight's reading must replace it. |
| Read everything again in any order | A header that follows each append was saved in 12 of 200 nights. Reading it just before and just after the instant: 200 of 200. |

## How it fits the stages

A stage is the barrier. Ranges do the first reading; one task in the next stage takes the instant and reads both ends
twice; further stages read the chunks that have only an old digest, and then the rest.

- **No separate way in.** The first idea was to let an ordinary attempt fail, and then begin anew as a growing one. An
  append near the end of a 1 TB reading would waste all of it, and store it twice. Now a range that finds the version moved
  asks for the size. If the file is longer it reads on, and what was read so far counts as the first reading. A file that
  changes without growing still stops its attempt at once.
- **The second reading follows the stored rows**, not a cut of the size. Holes are rows of any length, so two readings of
  different ranges do not cut them alike. The first chunk and a short last one always have rows of their own, since the
  instant replaces them, and a cursor cannot look back for the row that covers an offset.
- **A hole equals zeros in a comparison.** A filesystem that allocates late shows the same bytes as sparse, and then as dense.
- **An old hole that has been filled** spoils the attempt, and the retry uses no old digests. Replacing one row by many,
  from tasks that run side by side, was not worth saving that one reading.

## What failed

- The instant first spawned the second reading of everything below the last chunk. A stage does not see its own rows, so
  that reading met the short chunk which the instant had just replaced, and skipped the file. Seed 9 of the test found it.
- I assumed that only small files are busy at their capture. On simfs and on a mount a large one is too, since it must
  stand still for a moment. Those took a way for small files, which knew no earlier version, and 40 MiB were stored again
  each night. Both now take one way.

## Cost

The first night reads a growing file twice. A later one reads the old part once and the new part twice, and stores the
new part and the ends. A run with a log may save the file once more in its catch-up, at the same cost. A file that stands
still costs nothing more, but for one more read if it begins or ends in a hole.
