# The swarm started a peer that was running (seed 3412)

**Found by.** Our run of CI, after mends had shifted the seeds. It was the only one of 4,000 that failed.

**How it showed.** The simulator threw "m4:7400 already runs a process". No promise was broken.

**Cause.** It is the swarm's own fault. `ShortRetention` crashes every machine, waits, and starts them all. In this seed one came back early in that outage, and was then started again. We first blamed a restart that the storm had scheduled, but those come within a second. The trace shows the simulated service manager: the peer had exited for a restart at 67.996 s, and was started 8 s later, 2 s into the outage.

**Fix.** The outage's end starts only the machines that are down. That changes only runs that threw here, and no check, limit or draw. [A second reader](../reading-changed-tests.md#a-fourth-reading-from-5e5d9978) found it as strict.

**Test.** Seed 3412 of `SwarmTest`, for as long as its run does not shift.
