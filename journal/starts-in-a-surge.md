# What an urgent start waits for in a surge

**Problem.** While sixty backlogs reached 4,000 idle workers of 0.9.0, a lane under its share waited 4.4 s at the p99. With hollow workers that had CPU enough, the same stable peers gave 0.8 s. So most of it had been the crowded workers, and the rest is the stable peers'.

## What was found

1. **With a thousand lanes, small lanes' calls about jobs starved,** for up to 45 s. [That is mended.](bugs/a-small-lanes-job-waited-its-turn-among-a-thousand.md)
2. **The tail follows the healthy stable peers that are passed over.** See the table below. On separate machines, one was passed over in each of two surges of 4,000 workers, 6 and 11 s in. Sentinels that have seen a quiet pool wait only 60 ms for an answer. A surge brings turns of over 50 ms, and young collections of 20 to 50 ms twice a second. We do not know how much of the tail comes from the move of the shards, and how much from the long turns that set it off.
3. **No one step makes the long turns.** In turns of over 8 ms, the scheduler's round had a third of the samples, encoding 12 to 17%, and bulk work 10 to 16%. The optimising compiler takes half a core meanwhile, as an idle pool has not run this code.
4. **Large requests are not the queue.** The slowest starts spent under 1 ms on the HTTP thread, and 2 ms in their launch.

## Bounding a round's starts lost

A shard spends a budget of hundreds in one turn, and each call comes back as several messages. "Try bounding a round's calls, and its offers of idle slots" lets backlogs call a few workers in each round, in turns, while a trickle goes at once.

The model is the simulator with 4,000 workers, in which a turn takes all the input that was ready, and handlers cost four or five times their real CPU time. Each figure is one run, in ms, for tasks in no job.

| Calls; idle offers in a round | Four times: median; p99 | Five times |
| --- | --- | --- |
| Any number | 118; 826 | 406; 1,526 |
| 8; any | | 69; 1,973 |
| 8; 4 | | 99; 1,221 |
| 4; any | 26; 385 | |
| 4; 1 | 51; 703 | 68; 895 |
| 3; 1 | | 36; 587 |
| 2; any | 22; 295 | |

Real peers did not bear that out. `blackbox/fleet` had 2,001 hollow workers of 16 slots on 32 cores, with a thread that sampled long turns. The benchmark's report broke off before its check of the answers, as we had given the steady phase no length.

| In the order run | Median; p99 | Stable peers passed over | A peer's time in turns of over 50 ms |
| --- | --- | --- | --- |
| 4 calls | 21; 835 | 2 | 1.3 s |
| Any number | 12; 135 | 0 | 0.1 s |
| 4 calls | 13; 218 | 1 | 0.2 s |
| Any number | 20; 1,068 | 3 | 1.4 s |

The bound did not shorten the turns there, so it was removed. Two runs each cannot show a small gain. Our guess is that deciders' grants, which it left alone, made up for it.

## On real workers

In one later run on 4,000, with all of this release's changes for speed, the worst lane's p99 in the surge was 514 ms. The slowest 1% then spent 303 ms in their launch, and about 30 on stable peers before their commit had ended.

## What to try next

Let a peer's answer to a poll carry its longest recent turn, so that patience rises with the load, and not only after a false alarm. Then bound the grants of a round too. A returning zone's refill was not measured.
