# A lane that was due a whole number of GPUs never made up for a wait (part of N67)

**Found by.** A model tester, in the black box's [`gpu-label`](../black-box-for-0.7.md#a-late-repayment).

**How it showed.** A lane that was due 6 GPUs waited 8 s for them, and had 5.14 over its first minute.

**Cause and fix.** There were three causes. Each row adds to those above it.

| Cause | Fix | GPUs |
| --- | --- | --- |
| A lane of whole tasks was owed a start only under its due. | If they are brief, it is owed what it can pay for. | 5.53 |
| A new backlog's lag was bounded by half its due. | Its mean due begins at the whole. | 5.57 |
| The borrower's lead was cut at 8 s of its own small due. | A lane that cannot be slowed may be 24 s ahead. | 5.86 |

**Test.** `GpuRepaymentStoriesTest`. The twin in `SchedulerTest` had copied the rise from half a due, and now uses the due itself, with the same tolerance.

**Cost.** Such a borrower may give back up to 4% of a later ten minutes.

**Still open.** The rest of N67 is that [GPU tasks and small ones keep each other out](stranded-behind-gpu-tasks.md). In both of those stories, tasks have a right to more slots than their peer has, and none can move or be slowed. We made no new try.
