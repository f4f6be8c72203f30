# A lead that nobody else could reach kept its role

**Found by** reading what followed the warning of an unreachable lead.

**How it showed.** In the simulator, a machine of several jobs that took no connections led the whole run, and all others stood idle.

**The cause.** A lead gave way only if no job had reached it, and its own machine's jobs had.

**The fix.** Only other machines count. Two that cannot reach each other would then take turns for ever, so each ousts a living lead only once, and the first gets the role
back. A lead's own machine also tries loopback, and a lead that cannot even reach itself fails, with the cause; that last case has no test.

**What is left.** A machine that can reach no other and that no other can reach takes no work, and warns.

**Test.** `Simulator.ALeadBehindAFirewallKeepsNoMachineIdle`.
