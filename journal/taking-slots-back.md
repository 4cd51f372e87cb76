# Taking a borrowed slot back, with the ledger deciding

Figures are simulated, one run each unless seeds are named. Those with no commit are from working copies on the way to `8d7bdfa`.

**Problem.** 0.3.0 could only hand out slots as they came free. Whoever filled an idle pool with long tasks kept it: `morning.json` was 250% off, `grabber.json` 576%, and a job under its share waited 4 s.
Its ledger decided nothing either: with the order no longer reading it, every figure was the same. The controller that did decide had 93 named numbers and 34 special cases.

## The design, and why

| Question | Chosen | Not built, and why |
| --- | --- | --- |
| Where does a lane's lag live? | In each partition's own balance. Gossip only sets the rate. | One lag for each lane, from gossiped service, as before. The loop then has the gossip's delay inside it, which is what drift, echo and grace were for. |
| Who picks the victim? | The worker, from a grade and a deadline that come with each claim. | The owner. It knows only its own claims, and a waking lane's owner may have none to give up. |
| How do freed slots reach a lane? | As offers that are used, passed on or declined in the turn in which they come. | Stored loans, as before: they needed renewals, lapses, voids and a rule for each change of term. Pushing all tasks ahead to workers: a task then waits behind a ten-minute one while other peers idle. |
| Who ends an unfairness? | Both sides. A lane that is behind claims a slot, and a lane that is ahead has its slots offered. | One side only. One lane 10% over among 85 leaves none of them far enough behind to act, and the reverse. |
| What does a worker hold? | Allowance for each claim, stored in the claim. | A rate for each lane on each worker. With 60 lanes on 4,000 peers that is one task, which would then be suspended a tenth of the time, as would all the others. |

The first run, before any tuning, gave 0.04% on `morning`, 0.36% on `grabber`, 0.14% on `wide` and a p99 of 3.2 ms on `small-pool`. `60ba4ef` is the first working commit. What follows is where it was wrong.

## Patience

Steady lanes should seldom suspend each other. The table gives the tasks ever suspended on `steady.json`, and on the same lanes with every task from 50 ms to 10 minutes.

| Change, each on top of the last | `steady` | All long |
| --- | --- | --- |
| A margin of 20% and one slot, a deposit of 10 s | 1.7 to 2.3% (4 seeds) | |
| Other margins and deposits (three pairs, 2 seeds) | 1.8 to 2.3% | |
| **A lane that wakes waits 10 ms before it goes past its sure share** | 0.5 to 0.7% | 1.6 to 2.3% |
| An offer that has missed four payers goes to a borrower, not to a called lane | 0.4, 0.6% | 1.2 to 1.6% |
| A deposit of 5 s, and a margin of 30% and two slots | 0.4, 0.6% | 0.7 to 1.5% |

**Wrong guess: that the margin was too small.** Splitting the count showed that half of the victims had started in the first 5 s. The first lane to wake had taken the idle pool, and its long tasks
then stayed suspended for minutes; each of their turns suspended another. So one small piece of the old rush rule is back. Its price is 10 ms for the part of a lone burst that is beyond the sure share.

Making small lanes the last to borrow changed nothing (`main-job` seed 1 was 2.92% off both ways), and was dropped. Halving the deposit took that run to 1.0%.

A waking lane at first took back only until it was within its margin, and got 28.2 of 30 slots over 20 s. A lane that gossip does not yet know as backlogged now takes all that it can pay for.
The same story showed that a lane with no backlog, which had filled the pool exactly, counted as under its share, so that 32 of its 40 tasks were protected.

**Wide tasks.** At first a wide task that could pay was owed, so it could suspend anyone, and slots that fitted no task counted as capacity. Two steady lanes of 3-slot tasks on 8-slot peers
were then always behind, and suspended 62% of each other's tasks. A wide task now suspends only narrower ones, and slots that a full pool has declined are no capacity: 0.5%.

## Spare slots against suspension

| For a trickle | `main-job`: p99, utilisation | `small-pool`: p99 | A job, `real-jobs`: p99 |
| --- | --- | --- | --- |
| Spare slots (`93b350c`) | 3.7 ms, 98.84% | 6,777 ms | 4,048 ms |
| **Suspension** (`8d7bdfa`) | 3.4 to 3.8 ms, 99.98% | 3.7 ms | 3.5 ms |

Spares suspend nothing, where a trickle now suspends 6% of `main-job`'s tasks for a moment. But they cannot be kept for a job, or on a small pool, and they are gone.

## Memory

| Rule | `morning-memory`: error, utilisation | `game-growth` | `game-memory`: error, utilisation, longest pause, trickle's p99 |
| --- | --- | --- | --- |
| Limits fill the memory, and frozen tasks count for what they hold (`8858159`) | 77.9% in use | 0.04%, 86.5% | 3.8%, 99.4%, 10 s, 12.8 s |
| The banker's rule: count use, and pause tasks that grow (`6b10c6f`) | 0.03%, 99.95% | 0.06%, 99.98% | 0.9%, 88.5%, **161 s**, 41 s |
| **The same as the first, with a default limit of 3/4** | 0.04%, 99.95% | 0.08%, 97.4% | 3.8%, 99.9%, 40 s, 10.8 s |

The banker's rule did better than we expected on growing tasks, and needs no smaller limit. But it overcommits when tasks are large, and then breaks the bound on pauses.
It also rests on seeing growth in time: a simulated task grows over seconds, a real one by gigabytes a second, and a paused peer sees nothing. Cgroup v1 can stop a task at a limit only by failing some of its system calls.
The reserve needs none of that. It costs users a quarter of the default limit, which `--memory` gives back.

A task's memory first took slots at the rate of the default limit. One that asked for its slot's whole part then took two, and halved the pool for such work; it now takes one.

**Debt that is forgiven invites hogs.** With one bound on lag, `game-memory`'s lane was 32% over: it could not be suspended, its debt was cut off, and its victims counted as unable to use their shares.
The worker now says when memory is why a called task runs on, and that debt is kept: 3.7%, now under.

## Turns against finishing

| Who is paid for | `morning`: suspensions; error crediting tasks as they end | `grabber` | `steady` |
| --- | --- | --- | --- |
| Those that have had least (`69c1945`) | 9,020; 100% | 14,790; 100% | 1,673 |
| **The oldest, with a short turn for the rest** | 7,592; 11% | 10,303; 56% | 286 |

Shares were the same. With equal turns no long task ended inside the window, and all kept their memory to the end.

## Where there is room

A model had said that the first peer along the ring has no room in 9 to 30% of tries. That assumed that only borrowers give way. But a lane under its share may take the slot of a paying task too,
as the victim's lane is repaid from the next slot that comes free anywhere. Then nearly every peer has room.

| | `real-jobs`, hour 17: p99, claims given back | Declined offers for each task |
| --- | --- | --- |
| The owner knows, from workers' gossip (`51a1fe6`) | 5.0 ms, 0.0% | 4.2 |
| The ring alone (`f20709f`) | 4.7 ms, 0.0% | 0.5 |
| **The ring, with a bound on each partition's load** | 4.9 ms, 0.0% | 0.5 |

The three are level, so the bound has yet to earn its place on this load; it is what keeps the 240 claims of a waking lane within 8 for each of 40 peers.
A claim that finds no room comes back, and goes on in the next write. With misses this rare, a claim that moves on with no write would gain nothing, so it was not built; it would have to name its candidates, and a new owner would have to ask them all.

## Short of CPU

One mechanism replaces the brake: virtual time advances with service, and while a lane is held up there are no loans. The rest is telling when a lane is held up, and most mistakes were there.

| Mistake | How it showed |
| --- | --- |
| Claims in transit were not demand. | `short-of-cpu` was 59% off: its short lanes seemed content. |
| A full window was the sign. | It never came, as closed loops run out of tasks first. |
| Tasks on their way in and results on their way out are unseen. | `BusyOwnersTest` passed or was 55% off, by chance. Demand now fades slowly while loans are rationed. |
| With no loans and all lanes in debt, service could only fall. | The heavy lane fell from 47 slots to 24. Virtual time now keeps the lane that is furthest behind in credit. |
| Time in claims that were given back counted as transit. | A lane that waited for two labelled peers stopped the other 64 slots for 10 s. |
| The quickest transit was taken from a run that had been suspended. | Distance read as congestion, and 28% of the pool was in use. We raised the threshold twice before we looked. |
| Rationing lasted its 10 s even when the lane that was held up had ended. | The other lanes kept to a third of what they asked for, on an idle pool. It now ends with that lane's demand. |
| A lane that was alone was rationed against itself, after it had spread. | `one-lane` fell from 97 to 86% utilisation. |
| The slots that ran were sampled at the tick, not averaged. | A bias of 2.5% in capacity put two lanes 5% apart. |

Shares on `short-of-cpu` now hold, at 44% utilisation: the peers have CPU for 55 of the short lanes' 128 slots, and the long lanes are kept to the same pace. That helps nobody, but it is what the promise says.

## Lanes due less than a slot

Checks at other sizes found three faults, all from a fixed deposit being large beside such a lane's income.

| Seen | Cause | Now |
| --- | --- | --- |
| Real peers: a lane of one part in 3,600 waited a minute to run 10 ms tasks. | It had to earn most of a deposit first. | A lane that runs nothing can pay as soon as it is not in debt, as in EEVDF. |
| It then could pay, and still waited. | Every other partition paid for its own slots, and so kept them. | It asks for offers as if it were owed. |
| `crowd.json`: a lane due 0.57 slots was 7.8% under. `tiny-lanes.json`, written to show it: 6.1 and 8.5%. | Margins and rounding let lag swing by 50 s of a slot. | The deposit shrinks with a share under 4 slots: 1.1, 0.7 and 2.1%, for twice the suspensions. `crowd.json` is then 1.9% off. |

## Smaller things

- **No-suspend slots** were first rationed by each shard alone. A black-box check ran 4 in a share of 3, and 1 at a time where 3 were due. The lane's shards now divide the share from the same gossip, and one takes more only a second after the others could have heard.
- **A no-suspend task within its sure share waited 6.4 s** in a black-box run. We guessed at the ring's load bound, but letting it give way changed nothing in 40 simulated rounds. What did reproduce a wait is the slot that a peer keeps for turns:
  with 3 of 12 slots pinned by one lane, another could pin 6 of its 9. The bound on pauses forces that, so it is documented. A later run's record confirmed it as the cause.
- **One point on the ring for each peer** gave five equal peers 130, 70, 47, 41 and 12 of 300 `near` texts. More points would mean sorting 64,000 of them at each view, so a key now makes 12 probes instead.
- **A cap's permits** went to the earliest deadline at each task's end, and lay idle until their new shard was offered a slot: 10 slots of 12. A payer now keeps its own. Two swarm seeds then stalled, where the payer could never start; it must also be running something.
- **Claims sent to a dead peer.** With 1,000 waking lanes, killing one 8-slot peer cost 520 tasks an attempt, as each partition bounded only its own. An owner now has at most twice a peer's slots there: 77.
- **Taking slots back under congestion** only added claims to the queues. One real run of `short-tasks` in three fell to 66,000 a second, with 15,000 suspensions. Without it, three ran at 119,000 to 126,000.
- **Top-ups** of a fixed 10 s were 15 messages for each long task. Growing them with the run's age, to 30 s, made that 4.
- **Rounding** first turned continuously, which moved a lane's target by a whole slot every 30 s. Siblings now swap fractions, and the sum stays.
- **A broken peer** was judged by each shard from its own results. Each of four shards then lost a peer's worth of tasks to learn it: 11 to 39 of 100. The worker now warns a shard that does not know, by giving its claim back: at most 9.

## Is it simpler?

The control law is one package that knows no shard or link, and its tests run in seconds. It has 38 named numbers; with `dispatch` and `worker`, as 93 was counted, 69.
By the same kind of count it has 19 special cases, from 34: five on lag, three on waking, five on congestion, three on offers, and turns, no-suspend and wide tasks. Neither count is quite halved.
