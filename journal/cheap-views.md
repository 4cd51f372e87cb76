# A view that costs only its change

## The problem

On 4,000 real workers, each view of 0.9.0 took 8 to 18 ms of every owner in one piece. A roll made up to 15 views a second, which took a third of the protocol thread. Each shard walked all its claims three times, and each owner built a ring and three maps of all members.

## How it was measured

`FleetCosts` fills a simulated pool with tasks of 50 ms to 10 minutes, and prints the CPU time of each turn. Workers have 8 slots. The two smaller pools have nine stable peers and 60 busy lanes, and the largest has 15 and 1,000.

Its figures leave out sockets and codecs. One thread runs thousands of peers, so every turn begins with cold caches, and a walk costs more than on a real peer. The stable peers share one object for each view, so only one of them pays for the roster. Each figure is from one run, on shared cores.

| A stable peer's view in ms: median; longest | 400 workers | 4,000 | 10,000 |
| --- | --- | --- | --- |
| Workers crash and return: before | 1.05; 3.4 | 3.30; 8.4 | 9.72; 28 |
| After | 0.69; 4.1 | 0.84; 4.6 | 1.94; 8.5 |
| A zone is cut off: before | 1.55; 4.7 | 6.75; 34 | not run |
| After | 1.08; 5.1 | 3.20; 8.2 | 6.18; 23 |
| It returns: before | 0.99; 3.6 | 4.40; 11 | not run |
| After | 0.69; 4.0 | 1.52; 16 | 3.94; 41 |
| A stable peer dies: before | 1.13; 2.7 | 6.18; 8.2 | not run |
| After | 1.13; 2.2 | 1.41; 3.0 | 3.00; 8.6 |
| A roll: before | 1.09; 3.7 | 4.74; 61 | not run |
| After | 0.92; 14 | 1.58; 38 | 3.47; 125 |
| All workers have vanished, and are removed: before | 1.88; 6.8 | 42; 176 | not run |
| After | 1.37; 5.9 | 4.28; 16 | 6.41; 47 |

"After" is the code just before 11cc7d8cb. In all but the first case a view's change grows with the fleet. A view usually cost a worker 0.1 ms at every size, before and after, as it holds only an excerpt.

In a well pool, all vanished workers were removed within 20 s at each size. The minutes that this took on real machines came from [one job](steps-of-bounded-size.md).

## What each change gained

| Change | Gain by itself |
| --- | --- |
| Rosters and rings are patched, claims are indexed by worker, and removals by id (e22b59e93, 93085a2f7) | With 4,000 workers that crash and return, the median view went from 3.30 to 1.00 ms. The longest after all had vanished went from 176 to 13 ms. Most of that had been one search of all removals for each claim. |
| What a shape fits follows from ring to ring (9c1b09855) | With 2,000 workers and 300 lanes that each ask for their own amount of memory, 81 views caused 499 turns of over 5 ms, and now cause none. Stable peers went from 5.1 to 3.7% busy. |
| A watcher looks only at the workers that changed, and places the fleet in steps when the watchers change (f93273510) | It was 15% of a small view, and 24% of a takeover's. It was not timed alone. |
| A large removal is fenced 64 claims at a time (925903cb9), and a new owner asks about 128 in each commit (3d6ba6bba) | These bound a step, and save no time. They were not timed. |
| A voter's whole view is encoded on its disk's thread (e9099029f) | It was 6 to 10% of the long turns with 10,000 workers, in a roll and a return. The simulator cannot show the gain. |
| One standing for all runs of a shape (a4834f4e1) | Nothing that could be told from noise |
| [Routine views are kept apart](bugs/a-roll-made-views-back-to-back.md) (f61485ee7) | In 30 s, a roll of 4,000 made 20 views in place of 32. Crashes among 10,000 made 34 in place of 46, and among 4,000 as many as before. |
| A draft keeps its roster, and a plan to stop is no news to shards or fits (11cc7d8cb) | The longest turn of a roll of 4,000 went from 134 to 54 ms, and the longest view from 38 to 23. |
| [A new token travels alone](bugs/each-new-token-sent-all-tokens-to-every-worker.md) (2ce638155) | The briefing for the 80th token had 2,079 bytes, and now has under 550. |

## The options

| Question | Options | Why |
| --- | --- | --- |
| How does a part learn what changed? | Hand on the decrees, or compare two rosters | Only the second was built. Rosters share the entries that stay, so comparing references reads no member. It needs no second path for a view that came whole, or for a shard that opens, and no step can be missed. It is still a pass over two arrays. |
| Are a roster's indexes built on first use? | As before, or always | An index that is patched needs its predecessor. Building them always made a decree that changes every member dearer: the proposer's longest turn in a roll of 4,000 rose from under 40 to 134 ms, until the draft kept its roster. |
| How does a fit follow the ring? | By kinds of peer, or by shifting its set of places | Kinds were not built. Labels of racks and hosts can make them as many as the peers. |

## How it is guarded

A missed fence strands tasks. So each shard tells the simulator which claims it looked at, and `CommitCheck` walks them all. `PlantedBugTest` hides the removal of a worker that was suspect already, and the first seed catches that. `NextRosterTest` and `NextRingTest` compare what is carried forward with what is built anew.

## What still grows

- **A shard opened in one step,** which took 25 to 46 ms for 5,600 claims in the simulator. [That has since been mended.](bugs/a-shard-opened-in-one-step.md)
- **A decree is one step,** however many members it changes. With 10,000 workers, a restart of all or their vanishing cost a stable peer up to 140 ms, and drafting the restart over 200 ms. Those runs were before 11cc7d8cb. With 4,000, the longest turn was then still 57 ms, most of it in patching rosters. So a restart is now asked of 1,000 members in each view, which was not timed. A stop of the pool and a cancel stay whole, as a part of either could cross another request.
- **Each tick looks at every run of a busy lane.** That is the largest part of the simulator's long turns, but 1.4% of a real protocol thread with 10,000 workers.
- **Every worker is briefed** when a stable peer is passed over, as its owners and its home may have changed, and at each change of the configuration.
