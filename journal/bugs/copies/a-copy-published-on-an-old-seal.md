# A copy published on an old seal

A copy seals again after a stop, since what it found may be days old. But a run that was stopped after its last stage only published. If the store had lost its bundles meanwhile, the command exited with 0, and the snapshot did not restore.

| Option | Why not, or why |
|---|---|
| Replace such a run | A decided run is never given up, and a sound one would copy everything again. |
| Look for the bundles in the run's own folder | Tried, and it changed nothing: a copy's bundles do not lie under its run's id. The test showed that. |
| **Whoever publishes without having sealed lists the bundles, and compares them with the seal's list** | If one is gone, the run publishes nothing, and the command goes on with a new run. Otherwise it costs one listing. |

Catalog segments are not looked for again. They have second copies.

**Test.** `test_a_copy_that_was_stopped_late_publishes_only_what_it_still_has`.
