# Falling items, a late limit or a full lane cost a job its order (the rest of Q21, and turns-7)

The author of [the rule for order](../one-rule-for-order.md) listed these three, and a model tester of jobs showed the first with one request.

**How it showed.** A held job of 100 items that came backwards ran its first 32 queues in order, and the rest as they came. A limit that came to a job of 21,000 begin times gave no order. A rerun of 12,000 tasks in a lane with room for 5,000 began with its last items.

**Cause.** Each start moved all the queues of its key, so a key could have only 32. A job of over 20,000 queues was not kept in memory. A rerun sends its lowest items last, and started what it had once its lane was full.

**Fix.** Only the first queue of each key stands in its lane's line now, so a start moves one, and the bound of 32 is gone. What cannot be kept is refused:

- A late limit first asks each shard that has over 10,000 of the job's tasks for its number of queues, and is refused above 10,000. That needs level 8. A limited job's new queues are counted with its parked ones too.
- A rerun of several requests starts nothing until it is whole, and is refused at once if its lane's `max_waiting` could never hold it.

**Other options.** These were only reasoned about. Marking a queue that had taken a lower item, and refusing a late limit for it, would have refused to throttle any large job whose requests had crossed. Sorting every request would undo the order of someone who sends their longest tasks first.

**Cost.** A job with no limit whose items come backwards now has a queue for each task. In simulation, 20,000 such tasks started as soon as rising ones did, for 2.5 times the CPU. Its rerun is sorted page by page, so that it has not.

**Tests.** Five cases of `LostOrderStoriesTest` failed before. Two of them were expected failures, and now demand the refusal.
