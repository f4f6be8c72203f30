# An error that outlived its directory

**Found by** the simulator (`nights`, 160006324): a night in which every call was answered ended `partial`. Nothing was lost.

**Cause.** The night before could not list a directory, since its server was down. A user removed it after this night had cut the log, so the snapshot keeps its name and lists it as vanished.
But a note that a listing failed lasts until one succeeds, and the catch-up lists nothing that it has found gone. So the snapshot said "Host is down" of a server that was up.

**Fix** (`captureKnown` in `backup/catchup/refresh_objects.cpp`). The note is replaced by one that says that the directory was gone, which is no error. A long rescan already did that.
It stays an error if the directory has entries from before the log covered it, since those may be out of date.

| Option | Why not |
|---|---|
| List it all the same, as a walk does | That takes its names away, and a directory may only seem to be gone |
| Drop the note in the seal | The listing is still unfinished, and the snapshot should say so |

**Test:** `SilentServers.AnOldErrorEndsWithADirectoryThatIsRemovedInTheNight`. The simulator's message now lists the notes.
