# Three faults of the swarm itself (N43; fault seeds 2345, 10733, 700127, 703110 and 704379)

**Found by.** The fault swarm. About one fresh seed in 1,600 failed, and CI runs 4,000, so any change of code could fail it by chance. A model tester of the swarm traced the causes. None was the product's.

| Seeds | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 2345, 704379 | A peer's runs used more memory than it has. | A simulated command holds nothing during its spawn of up to 3 ms, so a ceiling that comes then holds. `MemoryUse` allowed for that only in the microsecond of the start. | The simulated runner tells the check how long each spawn lasts. The check still takes no figure from the worker. |
| 10733, 700127 | A restart of all peers did not end. | In a pool of three, a stop waits for a day after a machine was replaced, and the status says to forget its disk. The swarm's operator never read that. | After 60 s it reads the status, and forgets the disks that are named there. The time limit is the same. |
| 703110 | The healed pool was not whole. | The operator forgot a lost disk only when every peer was up. One had leave to stop, and waited for the very shards that waited for that disk. | It also acts beside a running peer that has leave. What counts as whole is unchanged. |

**A wrong guess.** Seed 2345 was first blamed on [five mends](../mends-left-out-of-0.7.md), which were reverted for it. It failed without them too.

**Tests.** `MemoryUseTest.aCommandHoldsNothingUntilItHasBegun` compares the check with the runner on both sides of the spawn's end. The operator's changes have no test but the seeds, whose runs shift. So each seed was run on the commit where it failed, without the change and with it: 2345 and 10733 on 29fed383, and the others on 6ec30c84. Each failed, and then passed.

**Not tried.** `Banker` trusts a real command's reading of memory, which can be 0 for its first 100 ms. What it takes meanwhile beyond a new ceiling comes out of the host's margin.
