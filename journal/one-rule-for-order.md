# One rule for the order of a limited job

[The first design](limited-jobs-in-order.md) gave the order up in silence in five cases: a task with no item, a new priority, a limit that came later, items that came out of order, and over 1,000 limited jobs on a shard. The fix for jobs with many queues added a stall.

**The rule: a task's place is fixed when it is accepted, and a permit goes to the least place that any shard has stored.** The place is the priority as sent, and then the item.

| What stood against it | Options | Chosen |
| --- | --- | --- |
| A queue cannot reorder. | An index row for each task, with claims out of turn; sending every job with items serially; a new queue whenever the item falls | The last. It needs no format, and costs a job that comes in order nothing. The others were only reasoned about. The first breaks the rule that claims lie before a queue's head, and the second costs every array a commit for each piece. |
| A task with no item has no place. | It comes last, in a queue of its own. | A shard that has only such tasks still passes its permits on, as that is twice as fast. |
| Shards hear of a priority at different times. | Turns bear the priority as sent. | From level 8. The issuer grants nothing while a job's shards report in both ways. |
| A shard that has not heard of a late limit reports no turns. | The issuer gives each shard the control before its round of reports. | |
| A parked queue reports nothing. | Rows at the issuer for each job and shard, with reports of changes; reading parked rows for the issuer; loading them on demand | The last. A report says whether its shard has parked anything, and only then must it list a job as loaded. A small pool pays nothing. |
| Queues with permits were looked at with each change, so only 1,000 could have any. | A permit stays with its queue, near or far. | `MOST_PERMITTED` is gone. |

A loaded job stays in memory until nothing of it could start for 10 s, so two shards cannot park and load it in turn. A new job is not reported until the shard has had the chance to park it, or every arrival would be loaded everywhere.

## Numbers

In simulation, 20,000 arrays of six items with `%1` were sent to a lane of four shards and 16 slots. The pool ran for 30 s, was restarted whole, and ran for 45 s more. Each build ran once, on shared cores.

| | Before | After |
| --- | --- | --- |
| Queues in memory as a shard opened | 1,432 to 2,021 | 1,856 to 2,194 |
| Tasks started | 623 | 624 |
| Real time for the simulation | 64 s | 36 s |

Neither build lost an order there, as only the oldest jobs ran. `LostOrderStoriesTest.jobsKeepTheirOrderThoughTheyAreParked` shows the loss. The time fell presumably because the issuer now looks over its jobs once in a turn, and not once for each that has heard of its items.

## What failed

- The issuer first asked for a job's parked queues with every report. A reminder brings a report, so on the issuer's own shard the two chased each other without end, and the load never got its turn. It now asks twice a second.
- A job whose far queues all had permits seemed to have no items, gave them up, and asked again for ever.
- Sixteen queues for one key were too few for 40 items that came backwards, as one shard got 17. There are now 32, and the peer that takes a request sorts a limited job's items first.

## What is left

The bound of 32 queues [was lifted later](bugs/falling-items-lost-their-order.md). The first 1,000 limited jobs still stay in memory, as level 7 needs that, and as the bound of 10,000 queues counts only those in memory. A report still names all the jobs in memory.
