# Trying five seats and the quick takeover

## The method

Four Python clients sent keyed commands to real peers, and a fifth read results. Each command logged its own runs. At the end, each accepted key had to have one task with one result, which matched its output and every earlier read, and came once in the feed.

Six peers shared two cores, on a machine whose load was over 150. So the waits say nothing of the quick takeover on sound machines. Each pool was run once.

## Six peers in three zones

| Fault, in this order | Tasks | "passes over" | Longest wait to be accepted, s |
| --- | --- | --- | --- |
| A zone cut off for 8 s | 5 | 0 | 10.7 |
| One peer paused 25 times, for 50 to 500 ms | 62 | 1 | 5.1 |
| A zone that flaps six times | 58 | 1 | 8.2 |
| Each peer in turn paused for 600 ms, three times | 98 | 0 | 2.1 |
| A zone cut off for 8 s | 49 | 0 | 7.8 |
| A zone killed | 102 | 1 | 13.7 |
| A zone wiped | 234 | 0 | 3.8 |
| A peer drains while two are killed, and one of those wiped | 156 | 0 | 7.2 |
| The same while a peer joins | 288 | 0 | 5.0 |

The check reported no task lost, refused or with two results, though the run was stopped before its last line. No attempt ran twice, and one task ran again after a kill. The longest wait for a result was 26 s. The number of seats was not read back.

Neither cut set off a quick takeover. Starved sentinels ignore doubts on purpose, which is the likely cause, but that was not traced. So this run tried sealing and suspicion, and hardly probation.

## Four peers on one full core

With 16 computing commands among 185 tasks, no peer was passed over, and no task was refused or run again. The check still failed, as eight of the 16 had not ended when it gave up. Nine had run their first line about a minute after they were sent. The three that were looked at had been listed as started at once. That was not traced.

## An upgraded pool

Six peers of 0.6.0 in three zones were killed under load and started as this build. They went on accepting tasks through the loss of two, and through a drain with two more kills. No attempt ran twice in 761 runs. The pool was stopped before its results were checked.

## Found by reading

Peers that answer again still count towards the limit on probation, for 30 s. In a simulated pool of six, after two had stalled briefly, a third that lost power was not passed over within 500 ms. Two that lost power were still suspected within 3 s.

It is not mended. Counting only the silent would let most of a pool be on probation, where their accusations do not count. Ending an older probation to make room looks better, but must be tried on two zones that flap in turn.
