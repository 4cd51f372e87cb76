# Checking the judge

The [mended judge](mending-the-judge.md) had to be as strict as the old one. A model that did not write it read the code and planted new bugs. It was not as strict in two ways, and it did not check evictions. All figures are simulated, one run a seed. The plants were patches to a copy of the twin, and are not committed. Each hole has a scene in `MendedRulesTest` that failed before its fix.

The old rules' reports were equal before and after the fixes, in all of the more than 250 runs in which we compared them.

## A peer that hosts services drained for ever

A peer counted as draining if nothing had refilled it. A peer full of tasks that never end is never refilled. The rule on half a due did not help, as those tasks began before the wide lane woke.

We gave 2 of 40 peers to tasks of 50 minutes, and woke a lane that is due two whole peers. With no reservations at all, the old judge failed 8 of 8 seeds and the mended one none. No drawn workload can show this, as its tasks last ten minutes at most.

Now a peer does not drain if a task that is over ten minutes old is in the way. That asks for no foresight, since a scheduler can see ages. The plant fails 8 of 8, and the sound twin still passes 8 of 8. We thought of limiting the time for which one peer may drain, but a run is often over by then.

## A trickle was excused while there was room

With no slowing, the mended judge passed 18 of the 226 seeds that the old one failed. Sixteen were holes. In seed 60154 a trickle got 0.13 slots of 1.85, and earlier tasks excused only 0.26. Once a tenth of a wait was excused, the rest was measured against the ideal, which slows nothing. So the very bug that was planted set the limit. The unused allowance also counted as lent, and let other lanes go over their dues.

By arithmetic on the 18, raising that tenth to a third would have caught 12. But the fraction was only a proxy. The allowance now covers no time in which idle slots or slowing could have served the lane, and that catches 16. Of the other two, the old judge fails the sound twin too, in 60078 and 60105.

## Evictions

Nothing limited how often a task was evicted. The twin evicts the youngest run, and an evicted task is the youngest when it starts again. In 3 of 100 seeds it evicted one task 16 or 17 times. The judge now fails a task that is evicted over ten times, and the twin spares it after ten. Ten is a choice, as no run can show "for ever".

A task that had run before was never overdue, since after a crash it must wait for its peer's removal. So an evicted task could wait 400 s on an idle pool and pass both judges. By the mended rules it is now overdue like a new one, if the run has no faults.

## The plants

Each cell gives the runs that fail by the old judge, and by the mended one before these fixes. A third figure is that after them, where we ran it again.

| plant | small, 60001 to 60060 | large-machines, 1 to 12 | large-pool, 1 to 8 |
| --- | --- | --- | --- |
| none | 4, 5 | 11, 6 | 3, 3 |
| one lane's due is 8% low | 28, 31 | 11, 8 | |
| one lane's due is 15% high | 32, 33, 34 | | |
| wide lanes' dues are 30% low | 20, 19, 21 | 12, 12 | 8, 8 |
| trickles start 2 s late | 26, 24, 24 | | |
| trickles start 10 s late | 26, 24, 25 | 11, 10 | 8, 8 |
| lanes within their share go last | 28, 27, 29 | | |
| every cap is one too high | 7, 9 | | |
| one peer in 50 is shut for 70% of the time | 57, 58 | 12, 12 | |
| one reservation a lane at most | 4, 5 | 11, 9 | 3, 3 |
| reservations lapse every 30 s | 4, 6 | 11, 9 | 3, 3 |
| no reservations, and no room kept | 4, 5 | 11, 10 | 3, 3 |

The old judge fails the sound twin on nearly every large-machines seed, so it is a poor yardstick there. Of the four seeds in which a plant fails only by the old judge, three do so with no plant too. In seed 12 with one reservation, a trickle of 12 slots got 7 of 32, and we did not trace it.

The drawn workloads seldom need reservations, so we also woke a wide lane on 40 full peers, with 8 seeds. The old judge fails all such runs. The mended one passes the sound twin, and fails all 8 with no reservations, with too few, or with ones that lapse. It passes a twin that reserves the peer that it expects to clear last, and one that keeps no room between tasks.

We expected a third hole, as each wide lane counts the same draining peers. But with four such lanes and one reservation among them, all 16 runs failed.

## Faults

We added one fault at 250 s to each of the seeds 60001 to 60036, and ran them on peers with the scheduler of 0.6.0. The mended judge failed every run that the old one did. The other two, 60011 and 60022, have a backlog under half its due with no fault too.

| fault, 6 runs each | old judge fails | mended fails |
| --- | --- | --- |
| kill | 2 | 2 |
| pause | 5 | 5 |
| leave | 2 | 2 |
| join | 1 | 1 |
| wipe | 5 | 6 |
| gossip 2 s late | 1 | 2 |

We did not trace those failures. The pools have 3 to 13 peers, so one peer's lost runs are a large part of a due. A run of the shipped workloads with faults, most of which have 400 peers, was stopped unfinished for lack of time.

## How the baselines moved

| runs that fail | old judge | mended, before | mended, now |
| --- | --- | --- | --- |
| the twin, 60001 to 60300 | 23 | 20 | 22 |
| the same, with no slowing | 226 | 209 | 225 |
| the same, all preemptible | 19 | 16 | 17 |
| the twin, large-pool 1 to 20 | 8 | 7 | 7 |
| the twin, large-machines 21 to 40 | 14 | 10 | 10 |
| 0.6.0, the six of 60001 to 60300 that only the old judge failed | 6 | 0 | 2 |

So 0.6.0 fails at least 46 of those 300 by the mended judge, where it failed 44. The preemptible twin failed 18 by the old judge before it spared any task.

## What is still kind

- A trickle that waits long for room can hide a few seconds of lateness. Three of 60 seeds pass with trickles 2 s late, which the old judge fails.
- The ideal's wait is that of its worst window, and it knows of no faults.
- While any task from before a lane woke runs on its peers, all of its excuses count against the rule on half a due.
