# Large lanes of `main-job` are up to 13% off over its 90 s

**Found by.** A model that ran `allot bench workloads/main-job.json` in turn with 0.6.0, which stayed under 1%. [Earlier timings](../timing-0.7.md) had shown it too.

**Cause.** It is not traced, and no test shows it. It has not been measured since [the mend for sixty teams](small-lanes-kept-their-first-grab.md). Reading gave three leads:

- Lag of 8 s is 9% of that window, so lag from a cold start that is repaid inside it would be enough.
- A new decider that has heard only one shard takes its lane for modest, and lets that shard start all that it has.
- The runs on a suspected worker stop counting, and count again later. The bound on lag may cut off the first leap and keep the second.

**Fix.** None yet.
