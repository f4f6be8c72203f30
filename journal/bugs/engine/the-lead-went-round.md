# The lead's role went round behind a frozen server

**Found by** a tester of clusters, who froze a metadata server before a short night from the log.

**How it showed.** 12 machines took 234 s and 42 leads, where 0.7.0 took 71 s and 12. 24 machines took 591 s. Nothing was saved meanwhile.

**Cause.** The wait counts only once every machine has tried, and in planning only the lead tries. A lead that had stepped down reported a made-up answer after a pause ([a machine without a probe](../../benching.md#a-machine-without-a-probe)). That ended every machine's bench, and only the bench kept a machine out of the next election. So chance had to pick every machine. The simulator missed it because its calls failed at once, and a lead was gone before the pause was over.

**Fix.** The election no longer asks who is benched. A machine that has found the source silent stands aside while another has yet to try, whatever has answered since.

**Cost.** If the lead dies then, and those that have not tried die with it, the next takes 3 s longer. The role still visits each machine once, so the night takes 40 s or about 5 s a machine, whichever is more: 71 s with 12. That stays open (`Simulator.TheWaitForAFrozenServerDoesNotGrowWithTheMachines`).

**Test.** `simulate frozen-server`, where a call takes 4 s to fail. Its first four seeds took 184 to 350 s without the fix. Its first form also delayed the question whether the rest of the source answers, and a third of its seeds never ended, with the fix or without.
