# Three old fault seeds (N47)

They had failed once, and passed since their runs shifted. All three failed again on the code of their day.

| Seed | Code | What happened | Now |
| --- | --- | --- | --- |
| 1977, 2054 | 5b1b18be | The pool had agreed to stop, and a peer that restarted at once ended that. Another looked ready, and exited 5 s later. The swarm had taken it for healed, and asked it for the audit. | Mended with [seeds 276 and 607](../trying-restarts-and-upgrades.md): such a peer is not ready. An earlier entry had guessed seed 1521's cause. |
| 1389 | b932394a, with the patches from 69d91bba to 89b015a4, and `--scheduler decider` | 19 peers got SIGTERM in turn. The second joined again 2 ms after its removal and exited, so it counted as dead. Its removal, 13 s later, took the voters from eight to four. Two of those four disks were then wiped, and the pool asked for `allot recover`. | A stopping peer no longer joins again. A real death still does the rest. |

Seed 1389 passed on the commit that tells of it, as that had been rebased.

**What stays.** A dead peer keeps no seat, and seven seats spare no more disks than four. So a pool that loses a peer while it is stopped by SIGTERM can then spare one disk, where the manual says two. To keep the dead peer's seat would make every small pool halt at its next failure. `allot stop --all` is not affected. `ReplacedDiskStoriesTest.evenIfOnePeerDiedAsThatBegan` is expected to fail, and the story before it is its control.

**A try.** In `ViewDraft.drawVoters`, I let a dead voter keep its seat like a stopped one, but only while some voter is stopping or stopped:

```java
voter.stopping() || (roster.get(voter.id()) == null && sitting.stream().anyMatch(Member::stopping))
```

The expected failure then passed, and so did the other stories of disks, repairs, stops and rolls, and membership's quick tests. I did not run the swarms or the model on it. A stopped voter sits for a day, so for that long every death would leave a seat that never answers, and a power cut would need more of the living disks. It also changes who votes, where a mistake can make two pools. So it stays out, and is the first thing to try again.
