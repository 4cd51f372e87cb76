# Sharing starts when the peers' CPU limits them

**The problem.** Under the deciders, the worst lane of `short-tasks` was 21 to 27% off on 32 cores, where 0.6.0 had 2 to 5%. Half of that workload, on four peers and eight cores, gave 20 and 27% against 6.6%.

## The causes

We printed each decider's state four times a second.

| Cause | What the trace showed |
| --- | --- |
| A pace bound only a shard whose own claims looked late. | Mostly one to three of a lane's four shards said so, and which ones changed. One lane was paced to 1.3 slots and used 4 to 6. |
| A congested shard got the pace in proportion to its demand. | Tasks pile up on the shard that is held back, so it got most of the lane's pace. |
| The pace stopped at a quarter of the lane's part. | That lane's lead stood at its bound, and all beyond was forgotten. |
| Budgets were withdrawn whenever a search for room failed. | It happened in a quarter of that lane's ticks, on a pool that was half idle. |

Three more were found by reading. A shard that held under a slot took grants whatever its pace. A new pace was no reason to send a budget. And service was sampled from open claims, which is coarse for a lane that has three.

## The mend

- Being short of CPU is a state of the owner. It lasts for 2 s after any lane's claims were late, as pacing empties the queues that it is known by.
- Shards count their runs, and the lead is kept in starts.
- A lane keeps its place among the congested ones for 5 s.
- The pace is split equally, as keys are. It can fall to a twentieth, and it binds grants too.

These were built together, so we do not know what each gains alone.

| Worst share error | 0.6.0 | Before | After |
| --- | --- | --- | --- |
| Simulated: 60 lanes on 8 peers, 30 s | 28% | 36% | 5.7% |
| Simulated: the 12 lanes of `SharedStartsTest`, 30 s, four seeds | 6 to 9% | 66 to 93% | 2.8 to 5.4% |
| Their tasks a second | 1,306 to 1,379 | 1,315 to 1,338 | 1,277 to 1,295 |
| Real: half of `short-tasks`, 20 s | 6.6% | 20, 27% | 4.2% |

## Wrong turns

- **An owner stayed short for the whole 2 s, though its thread had fallen idle.** After a flood, two lanes were then paced on a pool that was short of slots only. `BriefTasksTest` had 97.1 to 99.5% of the slots busy on eight seeds. Now the thread must still be busy, and they have 99.7 to 99.9%.
- **The pace followed a stall of the whole pool down.** Two real runs, with the machine's load at 50 to 150, had stalls of 2 and 19 s, and lanes 90% off. The stalls were probably the machine's. But in the trace the lanes came out of each at the pace that they had in it, so the pace now falls no faster than a mean over 2 s.

A thread's CPU time also hid an owner that shares its core: with a quarter of a core it never counted as busy. The loop now measures the time for which it has work.

## What is still off

On 32 idle cores, three runs of `short-tasks` were 3.9, 6.9 and 7.7% off over 20 s, and those of 0.6.0 were 2.8, 3.3 and 8.1% off. On 24 peers it was 10 to 22%. No run of ten minutes was made.

The black box's `uneven-cpus` failed on a crowded machine, with three light lanes 26 to 36% over. 0.6.0 was 447% off there, on cores that were more crowded still. We guessed that a lane of one shard gains more than the 3 s that were remembered whenever its owner has no queue, and that holding it to nothing released it. A lead is now remembered up to 15 s, and a paced lane stays congested. Together these took one simulated run with [kept offers](kept-offers.md) from 12.3 to 5.6%. The scenario has not been run again.

With that, half of `short-tasks` on four real peers was 8.8 and 8.5% off over 20 s, and 0.8% off over two minutes. A longer lead is also repaid for longer, which probably spoils the short windows.

## How deciders keep their work small

These details held when the manual was shortened for 0.9.0.

An owner is short of CPU while its thread is busy, and some lane's claims have lately waited long inside the peers. Its shards then report as congested each lane whose claims spend over a quarter of their life in transit. A congested shard gets no grants, and starts tasks within its budget alone. It slows other tasks only while some lane that has CPU enough is clearly over its due.

Deciders count their lanes' runs exactly, and divide those of all congested lanes by weight. A lane that is ahead of its part keeps fewer claims open on each congested shard, so that it gives its lead back in about 2 s. On an owner that has CPU enough, no lane is held back.

A worker with 64 slots or 128 tasks sets its tasks' speeds in batches, a millisecond apart for each 25 tasks.
