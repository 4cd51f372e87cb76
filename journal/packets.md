# Packets: why throughput grows less than the pool

**Problem.** On 5, 10, 20 and 40 one-core machines the pool finished 22,000, 37,000, 61,000 and 84,000 tasks a second (`12b4ec2`): 46% of linear. Every owner talks to
every worker, so batches shrink as the pool grows. On 30 machines a peer wrote to a socket 2,000 times a second for 2,200 tasks, and those writes took a quarter of its loop's time.
On 5 it wrote 520 times for 5,500 tasks. The [machines](real-machines.md) tunnel their traffic on the same core, which makes a packet dear.

**Method.** A throwaway build, never committed, read its switches from a file, so that one warm pool could try each design for 20 s in turn, on the 60 lanes of `short-tasks.json`.
These runs were not judged. The same setting varied by up to 30% within a series, so only large differences mean anything.

## What we tried

Thousands of tasks a second; each figure is one trial.

| design | 5 machines, 800 slots each | 30 machines, 800 slots, two series | 30 machines, 1,600 slots |
| --- | --- | --- | --- |
| As it was | 28, 28 | 56, 67; 65 | 78, 79 |
| Hold each link for 10 ms, unless it carries replication | 24 | 79 | |
| The same for 30 ms | 18 | 89 | |
| Hold replication too, for 10 or 20 ms (others 30 or 60) | 25, 21 | 70, 79 | |
| No turn of the loop shorter than 10 ms | 26 | 77 | |
| than 15 ms | | | 100 |
| than 25 ms | 24 | 88; 85, 79 | |
| Pass slots to one taker in a bunch, not by a draw for each | | 84 | 64 |
| Bunches, and turns of 10 or 15 ms | | 89 | 118, 110 |
| The same, and hold tasks ahead for round trips of up to 250 ms | | | 83; 111 with turns of 30 ms; 109 with free turns |
| Bunches, those round trips, and links held for 30 ms | | | 121 |
| Bunches and long turns, and never pass a slot while a task waits here | | 110 | 116 |
| Bunches, and longer turns while the loop is over 35 or 55% busy | | 81, 71 | |

- **Longer turns against held links.** They gained about as much on 30 machines. Longer turns also gather reads, syncs and rounds of dispatch, and left a fifth to two fifths of the CPU idle where held links left under a tenth. They also cost 5 machines less.
- **Bunches** cut the offers of slots from 800 to 280 a second at each peer. Their gain alone is within the noise.
- **Never passing a slot** gives up shares, so it was only a bound on what placement could gain.
- **Our wrong guess** was that the load's six readers of results were the limit. One for each lane changed nothing: 85,000 against 88,000.

## What is kept

Bunches of up to 32 (`fef8581`), and longer turns. A fixed pace would add tens of milliseconds to every start, and a busy loop is no sign of dear packets. So `Pacer` lengthens
turns only while the peer sends over 1 MB a second *and* spends over an eighth of its time writing, and by at most 0.7 ms for each link. We did not time a watched lane in a paced pool; it should wait a few turns longer.

Tried in turn on 27 machines, on later code, that rule gave 77,000 and 87,000, a fixed 15 ms gave 77,000 and 72,000, and no pacing 64,000. That code was slower than the table's under any setting, on nearly the same machines, and we did not find out why.

## What is left

With turns of 25 ms the machines were from 8 to 73% idle. Shards are dealt by count, lanes differ thirtyfold in weight, and processors twofold in speed. A lane moves at the pace of
its slowest shard, and a shard at that of its slowest replica. Moving shards by measured load is the next design; it is not built. [The brake](brake.md) later mended the shares.

## A collapse that this found

Four of eight pools of 5 machines stalled, and did not recover while we watched. Each time a slow peer had given up its shards, so many copies needed patches at once. Thread dumps showed the sources doing nothing but reading
patches: a request is repeated every 200 ms, and each repeat was answered in full. Our first guess, a full heap, was wrong. A source now answers only the 4th, the 16th and every 64th repeat (`84ae357`; [probes](patch-requests.md) have since replaced that).
With that, none of six pools of 5 to 40 machines collapsed, though only two had 5. Dips remain: a 5-machine pool nearly stopped for 5 s, and one of 10 for the last 10 s of its load.

## Where it stands

Judged runs at `efda4d1`, 1,600 slots a machine, 90 s of warm-up and a window of 40 s, on other machines than before. None had a violation. **The aim of 80% is missed**, and the judged runs show no clear gain.

| machines | 5 | 10 | 20 | 40 |
| --- | --- | --- | --- | --- |
| Tasks a second | 22,634; 23,713 | 30,829 | 65,138 | 103,144; 74,355 |
| Of linear | | 67% | 70% | 56%; 40% |
| Worst share error | 9%; 5% | 42% | 51% | 48%; no lane counted as backlogged |
| Before, with 800 slots a machine | 22,458 | 36,821 | 60,628 | 83,522 |
