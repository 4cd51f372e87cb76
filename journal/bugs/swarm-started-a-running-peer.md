# The swarm started a peer that was running (seed 3412)

**Found by.** Our run of CI, after mends had shifted the seeds. It was the only one of 4,000 that failed.

**How it showed.** The simulator threw "m4:7400 already runs a process". No promise was broken.

**Cause.** It is the swarm's own fault. `ShortRetention` crashes every machine, waits, and starts them all. In this seed one came back early in that outage, it seems by a restart that the storm had scheduled, and was then started again.

**Fix.** The outage's end starts only the machines that are down. That changes only runs that threw here, and no check, limit or draw. No second reader has judged it yet.

**Test.** Seed 3412 of `SwarmTest`, for as long as its run does not shift.
