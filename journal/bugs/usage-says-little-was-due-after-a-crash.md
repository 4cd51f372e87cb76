# Usage says that little was due after a crash (recheck-shares-5, open)

**Found by** a model tester of the mends, on real peers.

**How it showed.** One peer of five was killed. `/v1/usage` then said that a lane with 16 running tasks was due 0.6 to 3.6 slots in one step of 10 s, in three runs of three. On 91a3c143 the lowest was 12.7. Only the report was seen to be wrong.

**Cause**, by reading. `LaneAccount` adds a modest lane's use to its unreported due, and that use is negative when lost work is taken back. [Counting a silent run for 3 s more](main-job-shares-swing.md) probably brought this out.

No fix was tried, and it has no test, for lack of time.
