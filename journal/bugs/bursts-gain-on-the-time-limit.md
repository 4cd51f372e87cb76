# A slowed task that works in bursts gains on its time limit

**Open.** Id: K13. The models that built 0.5.0 knew of it; see [CPU weights](../cpu-weights.md).

**How it shows.** A slowed task that computes half the time, and never waits for a CPU, is allowed 14.5 s more in ten minutes.

**Cause.** One glance at its runnable threads stands for a whole span. The errors have both signs, but time that has been granted is never taken back. No fix was tried.

**Test.** `CpuShareTest.aTaskThatWorksInBurstsAndNeverWaitsGainsNoTime` is expected to fail. Its neighbour bounds the gain at 5%.
