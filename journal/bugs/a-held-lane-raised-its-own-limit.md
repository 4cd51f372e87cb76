# A lane that a surge held back raised its own limit (parts-2 of 0.9.0, Q50)

**Found by** a model tester of shares, in the simulator and on a few real peers, after a run on 4,000 workers had left one team 30% off its share.

**Cause.** A held lane's due is floored at what it runs. A lane of brief tasks with a little lag is owed one more start, which raises what it runs, and so its due. Every mix looks brief in its first seconds.

**Fix.** A lane at its limit is owed nothing, and has no budget.

**Test.** `SmallTeamsStoriesTest.aTeamThatASurgeHoldsBackDoesNotRaiseItsOwnLimit` showed 718 slots against a bound of 200.

**Why the simulator had missed it.** `SurgeFigures` had small dues and stable peers with CPU to spare, and judged only the largest teams. It now has 400 workers, about the real rate of starts, clients that await each answer, and by default no silent lane. It judges all sixty teams, over the ten minutes from the last arrival. With `-Didle=705 -Dprograms=sleep`, which is the benchmark's tree:

| Orders 1, 2 and 3 | Before | With this fix |
| --- | --- | --- |
| The worst team | 32.3, 28.1, 13.3% | 16.1, 3.1, 2.9% |
| Slots used in the first 20 s | 0.72, 0.75, 0.75 | 0.68, 0.71, 0.72 |

**The same floor is in the limit for a new decider, and was left.** We restarted each of five stable peers in turn, in a full pool of 20 teams, beside a lane of half-second tasks that was due 50 slots. It peaked at 93, for a quarter of a second. Owing it nothing while its due was floored gave 90, so that change was not kept. The floor lasts at most 2 s there, and only for brief tasks, which give their slots back.
