# Evicting preemptible tasks

[Preemptible work](../docs/preemptible.md) describes what was built. Every figure here is from one simulated run, unless it says otherwise.

## The problem

Slowing frees CPU and nothing else. In `whole-machine-wait` a team far under its share waited 417 s at p99 for a whole GPU machine, and [the twin](the-twin.md) 222 s. A lane due 25% that had filled the pool with sleeping commands got 28 to 50%. Only ending tasks can mend either.

## Decisions

**Eviction is part of a price.** To a blocked bid, a worker lists its preemptible runs and what each would free, and the decider chooses. So a pool with no preemptible task sends no further message. Asking each victim's decider for consent would make the budget exact, but a machine's victims belong to several lanes, and that needs a commit among them. I did not build it.

**An attempt that has had SIGTERM gives no result.** A program that saves a checkpoint and exits with 0 looks just like one that finished. A needless rerun costs time, and a false success starts the next job on half its input. The price is that a task which does finish in its grace period runs again.

**The shards store the lost work.** A decider stores nothing, and a budget that began anew with each move would be none.

**A lane gives up sleeping commands, and room under a cap, by itself.** No other lane is blocked on a particular peer then, so no price would show the need.

**A lane can be overdrawn.** The twin's budget saves up 9 s of a lane's work. On four machines that cannot clear one whose tasks are a minute old, so the plainest use of the feature would never evict anything. Nor could the sleeping lane come down to its due. The overdraft keeps 1.5% as a rate over time, and not in every ten minutes.

## What went wrong

| Fault | How it showed | Mend |
| --- | --- | --- |
| A worker took an evicted run for a failed launch, and set itself aside. | The cleared machine idled for a second, and went back to the borrower. | It is no fault of the peer. |
| Two backlogged GPU lanes, both a little short, evicted each other several times a second. The twin's 90% allows that. | The trace of the first two minutes, while the fault above was still there | For such a lane, the victim keeps all of its due. |
| Slowable tasks backfilled a machine as it cleared. | Eight rounds of evictions on one machine in 2 s | Room that was paid for admits no other lane. |
| The refund of a free attempt became the lane's lag, so it started its tasks again at once. | The sleeping lane got 34% with the refund, and 25.1% without. | The refund goes to the shard's root. |
| Each shard repaid its lost work from the due that it was told of, but one shard is told of nearly all. | A spent budget did not come back. | Each repays its part of what the lane earns. |
| One late price released a peer that was being cleared. | Only on real peers: a task restarted there and was evicted again. A story with a pause then showed two machines cleared for one task. | The decider remembers such a peer for 2 s. |

## What the budget costs and gains

`real-pools/whole-machine-wait-preemptible.json` sends a whole-machine task every 20 s. Its p99 rests on 31 tasks, and its tasks end at once at SIGTERM. Both judges name the same lanes, unless the table says otherwise. These runs were made before deciders ordered lanes by what they have lately lacked.

| Budget | Median wait | p99 | Lanes over 5% off, beyond what is excused |
| --- | --- | --- | --- |
| Strict | 74 s | 235 s | The wide lane, by 40 to 45% |
| Any lane over its due may be overdrawn (f87e482e) | 187 s | 329 s | The wide lane by 63 to 68%, and one that gained by it |
| That, with the refund as lag, and service beyond the due repaying the budget | 15 s | 211 s | The wide lane by 14 to 30%, and a GPU lane by the old judge |
| None | 1.1 s | 4.3 s | Three GPU lanes, by 5 to 8% |
| None, with the refund as lag | 1.1 s | 4.3 s | Three GPU lanes, by 6 to 9% |

**So the target of the grace period and 2 s cannot be met on this file within the budget.** Clearing a machine that was not cleared lately throws away 2,000 to 10,000 slot-seconds. The GPU lanes earn about 35 a second. With no budget, 142,000 were lost in 1,020 s, and the pool was 97.3% busy instead of 99.1%. The twin waits 52 s here, so the peers could still do much better within the budget.

With 0.3 times as many wide tasks:

| Budget | Median wait | p99 | Worst error of a backlogged lane | Lost for the wide lane |
| --- | --- | --- | --- | --- |
| Strict | 1.2 s | 46 s | 3.4% | 43,000 slot-s |
| Overdraft down to the due | 1.1 s | 63 s | 5.0% | 58,000 |
| Overdraft down to 90% of it | 1.1 s | 391 s | 7.2% | 52,000 |

I had expected an overdraft to shorten the waits. It lengthens them, as one dear eviction leaves nothing for the cheap ones that follow. So a lane within 5% of its due is now overdrawn only for a task that has waited a minute.

## As it stands

These are from the code of 0d41f24a.

| Target | Result |
| --- | --- |
| Whole-machine tasks wait their grace period and 2 s at p99 | **Missed.** The median is 5.2 s, and the p99 180 s. The wide lane is 39% off by the old judge, and 18% by the mended one. |
| At most 2 of 20 mixes on 200 peers have a lane off | **Not shown.** Of `large-pool` seeds 1 to 16, two do by both judges: seed 8 by 7.9%, and seed 12 by 5.8%. Seeds 17 to 20 were not run to their ends, nor were the same seeds without eviction. |

Seeds 1, 2, 3 and 9 also fail, for tasks that were slowed within their sure shares, as does the whole-machine file. The deciders did that before eviction too, and I did not trace it.

The lane due 25% with sleeping commands holds 25.0 to 25.1% of the next ten minutes, for commands of 120 s, of 590 s, and of mixed lengths.

On three real peers with a grace period of 3 s, two whole machines were free after 4.1 s. With two simulations on the same three cores it took 4.4 s and 5.3 s, and the latter missed the scenario's limit of 5 s. SIGTERM came up to 2.1 s after the submission there, and otherwise 0.9 s.

Half of the swarm's crowded trials now have preemptible tasks, some of which ignore SIGTERM or exit with 0 at it. Seeds 1 to 400 passed, before the last two changes. Each of four planted bugs is caught within the first 60 seeds.

## Not tried

- Keeping long GPU tasks off the machines that a wide lane has lately used. A machine that was cleared seconds ago costs almost nothing to clear again, so this is the likeliest way to meet both targets.
- Packing tasks that are not preemptible together, as one of them pins a machine.
- Remembering cheap peers in a large pool, where a search sees only 32 at a time.

## The exact causes and limits

These details held when the manual was shortened for 0.9.0.

| Cause | When |
| --- | --- |
| Another lane's task fits on no peer. That lane asks for no more than its sure share or has under half its due, and the task is within that due. | After about a second. |
| The same, for any other lane that is under its due. | Once that lane is 5 s behind, and has gone without as much slot-time as the eviction would throw away. The victim's lane keeps all of its due. |
| The lane is over its due, and fills a cap that another lane needs. | After about 2 s, down to its due. |
| The lane is over its due while another has a backlog, and its commands lose nothing by being slowed, as they sleep or wait. | After a few seconds, down to its due, on peers that the other lane's tasks fit. |

The lane in need compares up to 32 peers at a time, and clears the one on which the least work is lost. There the youngest tasks go first. One task that is not preemptible can keep a whole peer from being cleared. A lane that has GPU peers on standby waits up to a minute for one of them, if an eviction would lose over four times the slot-time that it should save. A lane's priorities evict none of its own tasks.

Tasks that have run for long cost more than a lane can save up. So a lane that has any budget left can be **overdrawn**, for all but the second cause above. For the next 20 s, what it holds beyond its due may be evicted whatever that costs. If it is within 5% of its due, a task that fits nowhere first waits a minute for room to come free. It is then spared until its budget has paid for that, and other lanes wait for its tasks to end. A lane that loses a tenth of its slots after ten minutes of work is spared for about an hour.

Other lanes know these figures by gossip, so two that evict in the same half second can pass a limit by a few tasks.

## How deciders keep their work small

These details held when the manual was shortened for 0.9.0.

**By evicting.** To a bid that is blocked, a peer's price also lists its preemptible runs, and what each would free. The decider picks the victims by what their lanes gossip of their budgets. The worker reserves itself for that bid, and only then stops them. The victim's shard records the attempt as free, and stores the lost work, so a budget outlasts its decider. The refund goes to the shard's root and not into the lane's lag. A lane that must give up room under a cap, or commands that outrun their speeds, is brought down to its due by its own decider.
