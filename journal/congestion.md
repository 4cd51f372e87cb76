# Shares when the peers are the limit

Figures are from real processes: `short-tasks.json`, with its 8 peers and the load on one 8-core virtual machine. Two such machines were used, and their speed varied twofold from one minute to the next, so only neighbouring runs compare. The window is 25 s unless it says 40.

## Problem

`short-tasks.json` was 8 to 18% off on 32 cores, and 8 to 19% here. A trace of one owner showed where the 38,600 unfinished tasks were:

| Where | Tasks |
| --- | --- |
| Running | about 3,700 |
| Claimed, but on the way to a start or back from an end | 6,000 to 11,000 |
| Waiting at the scheduler | 2,500 to 7,000 |
| In the client's loop: result feed and submission | about 20,000 |

So lanes were only now and then backlogged at the scheduler. The errors followed the load's feed followers: `search`, with the busiest follower, was at −8 to +1%, and all of `batch` at +4 to +14%.
A lane whose queue ran dry counted as content and earned no credit, since its demand was measured against a share of *claimed* slots, three times what really ran.

## Options

| Option | Worst error | Tasks a second |
| --- | --- | --- |
| As it was | 17.1% | 61,400 |
| Reckon shares on the slot-time that really runs | 7.0% | 47,500 |
| That, and a lane in debt does not borrow | 5.1% | 49,400 |
| That, but nobody borrows | 3.0% | 48,800 |
| That, but only a lane that is ahead of another does not borrow | 6.3% | 53,400 |

Banning all borrowing would cap a lane that is alone at what it last ran, so the fourth row could not stay. Exact accounts also cost throughput, probably because lanes now differed in standing and slots were passed about. On the other machine:

| | Worst error | Tasks a second |
| --- | --- | --- |
| As it was | 12.9, 18.8% | 75,100, 64,300 |
| Slots passed as usual | 6.3, 12.3% | 68,900, 37,000 |
| An eligible, congested holder keeps its slots | 8.4, 7.4% | 73,200, 72,000 |

The last steps were to settle lag in 2 s (8.8 and 8.1%; in 1 s, 2.9 and 11.5%), and to let reported demand fall by only 7% a tick, since a stalled submission is demand too (2.6, 4.6 and 8.9%, the last at 30,000 tasks a second).
With all of these, and the changes to [fair order](fair-order.md) up to b71ac92, in alternate runs with a 40 s window:

| | Worst error | Tasks a second | CPU a task |
| --- | --- | --- | --- |
| Congestion never detected | 12.0, 11.8% | 81,200, 73,400 | 0.084, 0.093 ms |
| **Detected** | 1.6, 3.3% | 80,200, 76,500 | 0.089, 0.089 ms |

The losing rows were switches in a working copy, and have no commit of their own; 92fa1b3 is the nearest.

Only reasoned about: a window at each worker, as in TCP Vegas, that lends fewer slots while round trips are long. It would shrink batches for every lane, also when none is behind.

## Telling congestion from distance

**Wrong guess: transit can be taken out of the accounts always.** In the simulator, with 40 ms links and free CPU, a thin lane then built up credit that it could not use. Utilisation fell from 38 to 27% with nobody held back, probably as the other lane's slots chased it.
Transit now counts only when it is well above the quickest that the holder has seen. The lateness of the loop's timers was the other candidate, but a loop can keep its timers and still have long queues.

## Limits

- A holder that has only ever known overload takes that for distance, and one that stays overloaded slowly comes to.
- If the client alone is slow, the peers are not congested and nobody is held back.
- On separate machines this was not enough, and [the brake](brake.md) replaced the rule on borrowing.
