# The lead's role went round behind a frozen server

**Found by** a tester of clusters, who froze a metadata server before a short night from the log.

**How it showed.** 12 machines took 234 s and 42 leads, where 0.7.0 took 71 s and 12. 24 machines took 591 s. Nothing was saved meanwhile.

**Cause.** The wait counts only once every machine has tried, and in planning only the lead tries. A lead that had stepped down reported a made-up answer after a pause ([a machine without a probe](../../benching.md#a-machine-without-a-probe)). That ended every machine's bench, and only the bench kept a machine out of the next election. So chance had to pick every machine. The simulator missed it because its calls failed at once, and a lead was gone before the pause was over.

**Fix.** The election no longer asks who is benched. A machine that has found the source silent stands aside while another has yet to try, whatever has answered since.

**Cost.** If the lead dies then, and those that have not tried die with it, the next takes 3 s longer. The role still visited each machine once, so the night took 40 s or about 5 s a machine, whichever is more: 71 s with 12.

**Test.** `simulate frozen-server`, where a call takes 4 s to fail. Its first four seeds took 184 to 350 s without the fix. Its first form also delayed the question whether the rest of the source answers, and a third of its seeds never ended, with the fix or without.

## All machines try at once

At 1,000 machines that round is the whole night. Now, once four machines have found the source silent, the lead tells the others to try it. Each job greets all of the source's servers, and if one is silent, its machine counts as having tried. One that reaches them all is the next to lead or to get the work, as before. `Simulator.TheWaitForAFrozenServerDoesNotGrowWithTheMachines` had been an expected failure.

**Not chosen.** To end the round after ten leads: a night would then be `partial` where most machines lack a server and some have it. To let each job ask the change log for its end, which would serve Lustre too: that reads the whole backlog, on every machine.

**Cost.** A job does not know which server the others miss. If one that the night does not need is down for all, while four machines lack another, the wait counts though others could do the work.

**What is left.** A mount does not tell its servers, so there the role still goes round. `Simulator.TheWaitForAFrozenServerOfAMountDoesNotGrowWithTheMachines` is expected to fail.

## A lead that outwaited an outage stayed a witness

`simulate restart-lost-link` failed 11 of 400 seeds with a `partial` night. A lead that met a restart while it planned waited in place, and its call's success was reported as no recovery. So its testimony stood for two minutes, and when another machine then lost its link, nobody seemed left to try. Any call that succeeds after a silence is now a recovery, and all 400 pass. `Simulator.ALeadThatHasOutwaitedARestartIsNoWitnessOfALostLink` replays three of the seeds.
