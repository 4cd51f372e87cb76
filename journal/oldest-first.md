# A crowded lane's oldest tasks finish first

A small team has an idle pool of 96 slots to itself for 2 s, and starts 96 tasks of 30 to 120 s. Then nine others come, and it is due 3 to 4 slots. It got exactly that in progress, spread over all its tasks, and so finished none in ten minutes. The promise is about completed work.

Where a lane cannot pay for its floors, the worker now gives nearly all of the lane's part to its oldest tasks there. No message changes, and the lane's sum stays the same. These are four seeds of that workload in simulation:

| each task keeps | completed, of its share | p99 slowdown |
| --- | --- | --- |
| all of its speed, as before | 0 | 25 to 33 |
| a tenth | 75 to 86% | 150 to 165 |
| **a fiftieth** | 85 to 88% | 270 to 360 |
| a fiftieth, and the lane's weight on a peer grows with its oldest task's progress | 83 to 93% | 280 to 350 |

The aim was 90%, and we miss it. What is left is work in progress: each of the 12 peers has one task half done at the end, which is about a sixth of the lane's ten minutes. Only fewer, faster tasks would lower that. The last row tries it with no new message, by letting the peers that are ahead draw more. It gains 2 points on average, raises the error in progress from 0.6% to 1.2% at worst, and leans on lag to undo a bias, so we left it out. It was one line in a trial copy: the weight times the oldest task's progress over 15 s, within 0.1 and 4.

The young tasks keep something, as an older one may wait for their locks. Under a thousandth, a command's CPU weight falls no further.

**Real commands did not settle it.** One worker of 16 slots on four cores of a busy machine ran 16 Python loops of 2 CPU-seconds, for a lane that was then due one slot. In 60 s the lane finished six both with the rule and in 0.8.0, the first after 18 s with it and after 30 s without. The other lane finished 158 and 125. At equal speeds 0.8.0 should have finished none, so the lane had more CPU than its due there, and we did not trace why. With 4 slots and loops of 5 s, both finished four, by 35 and 54 s. These are single runs. A fair trial needs a core for each slot, and at least ten times as many slots as the lane is due.
