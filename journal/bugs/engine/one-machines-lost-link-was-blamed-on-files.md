# One machine's lost link was blamed on the files

**Found by** a tester of clusters, who cut one of two machines off from one metadata server.

**How it showed.** The night was `partial`, with time to spare, and lacked up to 13,705 of 40,000 files.

**Cause.** Waiting tasks went only to an idle job. While the others were busy, the patience ran out on the machine that was cut off, and for the whole run.

**Fix.** The lead tells each job whether another healthy machine has yet to find the source silent. While one has, no wait counts against the patience. After a second of silence the job's machine loses its shards and the lead's role for 45 s. A call that hangs is passed on after 10 s. Each job remembers its own silence, or two leads would hand the role to each other for ever. The age of the outage is handed on too: without that, 2 of 150 nights with a dead server took up to 68 s for a patience of 40. At first a machine also stayed benched after the server had been given up, and its other jobs took the role in turn. That cost up to 45 s more.

At first four silent machines were proof enough, so that one hung file would not visit a hundred in turn. A tester put six joiners behind one link. Asking for the driver among the four only moved the gap, since it can stand in that rack too. No count is proof, so every healthy machine must have tried. After four, a call counts as silent after 2 s and not 10. Each new witness renews the others' 45 s, or the work would go back to them before it had reached the last.

**Cost.** A server that is really down, or a hung file, is tried by every machine, and those that have tried stand by meanwhile. The run's clock counts from the first, so the wait grows only if that takes longer than the patience. With 16 simulated machines and a patience of 40 s, no night took over 60 s.

**Tests.** `simulate lost-link` and `lost-rack`. `outage` and `wide-outage` require that a dead server costs one patience.
