# A surge fills an idle pool by doubling

**Problem.** When sixty backlogs of sleeping commands reached 4,000 idle workers within 8 s, they held 49,800 of 32,000 slots, and the worst team was 27% off for minutes. An earlier commit had 39,400 and 6.8%. [That entry](where-the-time-goes.md) did not find why.

`SurgeFigures` repeats that load in the simulator. An *order* fixes when each team arrives, and its tasks' lengths. The figures are for 100 workers. With 200, the peaks were the same, and one team held 10 to 11 shares.

## It was the draw

| Orders 1, 2 and 3, sleeping | Most slots held, of the pool's | Most that one team held, in shares |
| --- | --- | --- |
| e307ec09f | 2.03, 2.10, 2.10 | 9.7, 5.6, 9.8 |
| 2e6dcc035 | 2.05, 2.10, 2.12 | 10.9, 5.9, 9.8 |

The commits are alike, and the orders differ by twice. The simulator overcommits more than the real runs did. We guess that is because real workers launched slowly, which held the first comers back.

## Why so many start

1. **The first comers take the idle pool.** Two seconds in, a quarter of the teams have come, and each is rightly due many times its later share. [The rule for rushes](bugs/small-lanes-kept-their-first-grab.md) held a lane for only 1.2 s, and let it take all that workers offered, which an idle pool's workers do whenever a short task ends.
2. **Later teams start beside them,** and slowing takes nothing from a sleeper.
3. **Dues then stretch.** What sleepers [gain](charging-by-progress.md) is shared among the backlogs, so all rise toward the first comers, up to the limit of 1.9 times the slots.

Only a kill takes back a sleep, so the only cure is not to start it. By the lengths' distribution, a team that starts over about three times its due is more than 2% over in ten minutes. Some slots must therefore idle while the surge arrives.

## Options

These are the same three orders, over their first 16 to 24 s.

| While backlogs keep coming, a new one may hold | Most slots held | One team, in shares |
| --- | --- | --- |
| As before | 2.05 to 2.12 | 5.9 to 10.9 |
| A limit that offers too must respect, but only for its first 1.2 s | 1.87 to 2.14 | 6.5 to 8.6 |
| Twice as much each 2.4 s, and all that is offered | 1.92 | 7.9 to 9.6 |
| Twice as much each 1.2 s, offers included | 1.58 to 1.69 | 3.4 to 4.2 |
| Twice as much each 2.4 s, offers included, by the arrivals that a peer sees itself | 1.24 to 1.40 | 1.9 to 3.0 |
| **The same, with those in gossip too** | 1.25 to 1.37 | 1.9 to 2.1 |
| One more sure share each 1.2 s from its own arrival | 1.21 to 1.33 | 2.1 to 2.3 |

The last is "Try a limit that grows by one sure share at a time in a surge". It lost by reasoning alone: where a thousand lanes send bursts all day, it would hold every burst back. The chosen limit counts from the surge's beginning, so such a pool soon has none.

**What failed.** The limit first held on a full pool too. Newcomers then slowed the first comers less, who ran up more debt, and a story of sixty small teams was 5.7% off. It now holds only while a tenth of the slots idle. On six seeds of that story the worst team is 1.9 to 7.2% off, where it was 1.4 to 4.2%. Its own seed gives 4.0%.

## Ten minutes

These are single runs of order 1. They judge the teams that are due ten slots.

| | Median team; worst, off by | Slots held from 20 to 75 s | Slots in use in the first 20 s |
| --- | --- | --- | --- |
| Sleeping, before | 1.7; 15.3% | 2.00 | 91% |
| **Sleeping, now** | 0.4; 0.6% | 1.23 | 82% |
| Computing, before | 0.9; 3.3% | 1.56 | 91% |
| **Computing, now** | 0.6; 0.9% | 1.03 | 82% |

**Cost.** The pool idles for 1.8 s in all. Two lanes that come together on an idle pool no longer take offered slots far beyond their sure shares, for up to 1.8 s. A lone burst loses nothing.

**Guard.** Of `swarm --shares` seeds 1 to 47, two fail. Seed 3 failed in the same way before, and 44 is a known miss. The others were not run on the earlier code. These are too few to show a small change in the rate. The four seeds of `MissedSharesTest.soTheyDoInEveryRun` now pass by chance, so it has a fifth that fails.

## What is left

- **A stretch does not fade.** If all backlogs only sleep, each stretch pays for itself. They still held 1.4 times the slots after ten minutes, and 1.9 before the change. Shares are right meanwhile, but workers have more commands to watch. We tried nothing for it.
- A team that is alone for over 1.2 s still borrows the whole pool.
- **A run on 4,000 real workers [did not bear these figures out](where-the-time-goes.md#the-sixth-question).**

## Holding the first comers for longer

A model tester traced that run's miss to [a lane that raised its own limit](bugs/a-held-lane-raised-its-own-limit.md), and found that [a pause freed the first comers](bugs/a-pause-in-a-surge-frees-its-first-comers.md). It proposed that a surge outlast 5 s and double each 8 s, and that a lone backlog begin at two sure shares and double each 1.2 s.

The figures are the worst of all sixty teams, over the ten minutes from the last arrival. The load is that of `SurgeFigures`, with 400 workers and no silent lane. Those marked * were projected from 22 s, which overstated by up to 2 points.

| Each with those above | Orders | Worst team, % |
| --- | --- | --- |
| The proposal, as the tester ran it | 1, 2, 3 | 2.7, 4.6, 1.4* |
| In a pause the limit doubles each 2.4 s | 1, 2, 3 | 2.9, 4.4, 1.4* |
| Otherwise each 16 s | 1, 2, 3 | 1.6, 3.1, 2.5* |
| A lone backlog is held for only 1.2 s, and a first comer keeps a lead of at most 8 s of its sure share | 2, 3, 4, 5 | 5.9, 4.2, 1.3, 3.1*, and 3.9, 3.7, 0.5, 1.6 in full |
| **A lane at its limit saves up no lag** | 2, 3, 4, 5 | 1.2, 1.4, 1.7, 1.9* |

- **Lag undid the limit.** Small teams fell behind while held, and on release spent that on tasks that still looked brief. One went from 1.1 to 2.6 shares in 2 s. The rule at first held for every backlog at its limit. That redrew `StolenCpuTest`, `SharedStartsTest` and a story of readings, which then failed. It now holds only once arrivals have gone on for 1.2 s, as a shorter hold leaves little lag.
- **The quick doubling in a pause spares pools of few lanes.** Two teams of three fill the pool in 3 s, where the proposal took 5.
- **A lone lane that is sure of a quarter is not held.** With four teams half a second apart, the first took the whole pool and ended 0.5 to 1.8% over, in eight runs.
- **A longer hold on a lone lane lost.** With 2.4 s, a lane that was sure of a 28th was 7% short in a window that began when it was alone. That is "Hold a surge's first comers through a pause, and a lone burst for a moment".
- **Forgiving a first comer's whole lead lost.** On `soItIsAmongSixtyTeamsOnSlowDisks` with 2 to 9 shards, it was 2.9 to 12.2% short when it repaid all, up to 6.1% over when it repaid none, and at most 5.5% over now. Those windows are of two minutes.
- **Brief tasks are not spared.** Every mix looks brief at first, and one of 90% brief tasks fills its slots with the other 10% within a second. Only the age of a lane's oldest run would tell, which was [built later](#sparing-brief-tasks).

In full, on orders that we had not tuned to, the worst team was 0.4 and 1.7% off, and 0.6% with a pause of 2.5 s. With the benchmark's silent lanes, order 1 went from 16 to 0.2%, and used 58% of the slots in its first 20 s, against 68%. Those runs came before the rule on lag was narrowed. After that, orders 2, 3, 9 and 10 gave 3.1, 0.9, 2.9 and 0.9%.

**On 4,000 real workers,** in one run from before it too, the worst team was 0.9% off over the ten minutes from the surge, and 9.3% with tasks credited as they end.

**On real peers,** the tester's script of sixteen teams and a pause now ends with the worst 0.8% off, where it was 10 to 12%.

**Cost.** These are single runs on three real peers of 8 slots, with sixteen equal lanes, on four cores. Each sends 48 commands that sleep for 1 s, or 240 for 0.1 s. The two builds differ in much else.

| Seconds to finish | The least | 0.9.0 | Now |
| --- | --- | --- | --- |
| One lane, 1 s; 0.1 s | 2; 1 | 3.0; 1.4 | 3.9; 2.3 |
| Two lanes together, half each, 1 s; 0.1 s | 2; 1 | 2.2; 2.2 | **6.2; 4.5** |
| `make -j24` of 48 `allot submit --wait`, twice | 2 | 8.8, 8.8 | 7.7, 8.1 |

The clients' own start-up bounds that `make`. A simulated surge uses 69 to 72% of the slots in its first 20 s.

**Guard.** Of `swarm --shares` seeds 77001 to 77200, 17 fail by the mended judge, as many as on 0.9.0. Seven leave a backlog under half its due, where six did. Of 150 fresh seeds, 8830001 to 8830150, six fail. The other 350 of the guard were not run, and neither set was run on the last two changes of the scheduler.

## A second reading of the narrowed rule on lag

A model that had not written it asked whether narrowing that rule had hidden a fault. It had not: the wide rule was the fault.

| | Wide rule | Narrowed |
| --- | --- | --- |
| `StolenCpuTest` fails, of ten seeds | 3 | 0 |
| `SharedStartsTest` fails | 3 | 0 |
| The readings' mean is under 0.9 of the truth | 2 | 0, with two at 0.90 |
| Worst team in eight surges, projected, % | 2.2 to 3.9 | 1.3 to 4.3 |

Half of those surges came all at once, where the narrowed rule does not apply. Share seed 608 is the open bug K58, which comes and goes with the draw, as seed 44 does.

## Sparing brief tasks

From level 8 a shard reports the age of its oldest run. While that is under twice the usual length, each task that ends during a hold earns its lane two slots (`Turnover`). The brief's mix earns next to nothing: with and without the rule, 18 simulated surges gave the same worst team in 15, and at most 2 points more in the others.

| Seconds on three real peers, as above | The least | 0.9.0 | Held | Now |
| --- | --- | --- | --- | --- |
| One lane, 1 s; 0.1 s | 2; 1 | 3.0; 1.4 | 3.9; 2.3 | 3.6 to 4.6; 1.6 to 2.1 |
| Two lanes together, 1 s; 0.1 s | 2; 1 | 2.2; 2.2 | 6.2; 4.5 | 3.7 to 4.3; 1.6 to 1.8 |

The last column has two runs each, on crowded cores.

- **A fixed 200 ms for launching lost.** A lane that was sure of 10 slots, with one long task in ten, began 61 long ones before the first counted as old.
- **The usual length alone lost** on real peers, where it was still that of the lane's last job. The time until the first end now counts too.
- **Small pools are not spared as such.** A lane can take as many shares of a small pool as of a large one, and nothing is known of a task of 1 s until a second has passed.

Those 18 surges were projected from 22 s on 400 workers, where the smallest team is due 11 slots. The worst team was over 5% off in three, and 9% at most.

## The guard

Of the fresh workloads 9410001 to 9410500, **14 (2.8%) fail** by the mended judge, and 17 by either. Nine leave a backlog under half its due, and were not traced. One later change touches only shared caps, so the 27 workloads that have one were run again, and the same three failed. Seeds 77001 to 77200 had 16 failures just before these mends, and 15 after them, with five backlogs under half both times. So the fall from 6% is mostly the draw.

## Credited as they end

The real run's lengths were not kept, so we drew 1,000 sets like them. A perfect scheduler holds each team at exactly its share of 32,000 slots from the first second. By the tasks that end within ten minutes, its worst team is 5.5% off in the median, and 4.2 to 7.7% in nine draws of ten. It is within 5% in 28% of them, so the guarantee does not cover this load.

But it is 9.3% off in only 0.6% of the draws. So the real figure is rare for chance alone, and one run cannot tell whether it was bad luck. In the simulator we could compare on the same draws, in one run of 3,200 slots. The worst team was 14.4% off under allot, and 15.8% under the perfect scheduler. The errors were as large on average, went together with a correlation of 0.8, and did not lean against small teams. So we found no cause but chance.

## What no scheduler can do

A lane that holds k shares of commands with r seconds of sleep left gets k × r / 600 of its share of ten minutes, whatever is done short of a kill. For the brief's lengths r is 64 s at once, 114 s after 5 s alone, and 150 to 168 s later. We checked the tester's figures against the mean, 600 / ln 12,000 = 64, and the mean residual life, 150. So no scheduler keeps the first window within 5% for k over 9.9 at once, or over about 4 later. Every later window is right only for k under about 2.

The argument assumes that the pool is not overfilled. Starting k times as many of everyone's commands would even the shares, but only if all of them sleep and memory allows. A second reader ran the bound again and agreed, but found that the guarantee left this condition out, and that its advice to make a lane preemptible [did not work](bugs/preemptible-lanes-evicted-themselves.md).

allot misses sooner than the bound, as it repays a lead of only 8 to 24 s. That stays a bug (`WaitingCommandsStoriesTest`).

## A returning zone

Two changes were tried, and neither is adopted. Both are in "Try pacing admissions, and opening shards one at a time", with `ReturnFigures`.

That has 150 workers, and charges the stable peers 27 times for each worker's message and handshake, to stand for 4,000. A view costs 14 ms, and opening a shard 20. The costs are estimates, which leave the threads half busy before the return, as the real ones were. It has no compiler, and nobody waits for a core.

| The 20 s after the return | p99; longest in ms, seed 1 | Seed 2 | Stable peers passed over |
| --- | --- | --- | --- |
| As it is | 1,186; 2,870 | 446; 737 | 1 |
| One worker in each decree, which stands for 107 a second | 907; 1,627 | 431; 962 | 1 |
| Shards open 20 ms apart | Not finished | 477; 743 | 0, on seed 2 |

Neither comes near the target of 250 ms, and two seeds cannot tell so small a gain from chance.

**Wrong guess: that the refilling comes first.** In the real run, the median acknowledgement rose from 19 to 359 ms in the very second in which the network healed, when only 49 workers had been admitted. In the first run's profile of that second, handshakes and the compiler had 2.3 times the protocol thread's CPU, and knocks were 9% of that thread. A proposer cannot pace any of those, and applicants that wait go on knocking. The next thing to try is to spread the removed workers' dialling.
