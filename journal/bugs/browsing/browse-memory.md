# `find --deleted` and `mount` held every file in memory

**Found by** testers of restores, of stress and of field reports: over 1 KiB for each lost path, and 0.85 KiB for each name that a mount had listed.

**`find --deleted`** collected and sorted each snapshot's lost entries, and kept all their paths, to show each only with its last snapshot. Now each thread prints as it goes, after the first 20,000, and asks the later snapshots themselves.
Asking all of them for every path would cost a lookup for each night, so a filter of 8 MiB knows which paths may have been lost later. A false hit costs only those lookups.

**`mount`** answered each listing with numbered entries, whose records it must keep until the kernel forgets them. Beyond 100,000 it lists them without numbers. That bounds a walk that needs only names and types.
A file that is looked up, as by `du` or `cp -a`, must stay known until the kernel trims its own cache. Only its id is kept now, in about 80 bytes, and records lie in a cache of 32 MiB.
Telling the kernel to forget entries would bound that too, but takes working directories from under their users. And a thread that is killed while it waits in that call,
for a lookup that only its own process can answer, never ends. It was not built.

**Cost.** Beyond those counts the lines are not sorted, and the status of each file in a mount takes a request.

**Tests.** `test_browse_memory.py`.
