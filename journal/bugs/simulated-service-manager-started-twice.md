# The simulated service manager started a peer that an operator had stopped

**Ids:** fault seeds 3412 and 101320. **Found by** the fault swarm. The fault was the swarm's own.

**How it showed.** Seed 101320 ended with "m2 does not exit". The peer had exited on time, and was running again five seconds later.

**Cause.** A peer that exits for a restart is started 8 s later, as by systemd. The swarm had started this one sooner by hand, and then stopped it for good. The timer from the first exit still ran, found the machine down, and started it. Under systemd, a start by hand takes the place of the pending one.

**Fix.** The timer does nothing if the host has been started since. No check or limit changed, and the seed passes.

**A wrong guess.** Seed 3412 had met the same timer in a different way: the swarm ended an outage by starting a machine that the timer had started already. We blamed a restart of the storm's. That ending now starts only the machines that are down.
