# Fair order across 64 owners

All figures are simulated, one run each unless seeds are named.

## Problem

64 owners each decide alone, from gossip that may be 2 s late, and every lane must end within 5% of its share. Tasks last from 50 ms to 10 minutes, and cannot be preempted.

## Options

| Option | Outcome |
| --- | --- |
| Each owner walks a copy of the tree, by virtual runtime | Not built. With stale copies all owners pick the same lane. The ideal scheduler later showed that even a central walk is 23% off on `stale-demand.json` ([ideal-scheduler](ideal-scheduler.md)). |
| Holders keep their own due, and even out by ledger transfers | Not built. Every evening-out is two commits, and a failover must carry the due. |
| **Fluid rates from the tree; one lag for each lane, reckoned by each holder from cumulative service counters** | Chosen. Lag is soft state: a new owner takes it from the lane's other holders. Only root balances move between shards. |

It worked at once where the load was steady (f38e50e): `larkspur-400` 1.93%, `thin-lanes` 0.81%, `stranded-budget` 1.05%, `split` 0.95%. What follows is where it did not.

## Old debt is an error too

The guess was that debt should be kept long (120 s of share), since tasks cannot be preempted. But whoever submits first takes an idle pool, and repaying that inside the window is as wrong as the taking.

| Worst error on `big-peers`, three seeds | | | |
| --- | --- | --- | --- |
| Debt to 120 s, credit to 30 s; only the holder furthest behind rounds up | 5.9% | 1.3% | 11.4% |
| Both to 15 s; every holder rounds its part up | 1.1% | 4.5% | 3.2% |
| **Both to 15 s; only the holder furthest behind rounds up** (75f477e) | 2.2% | 1.3% | 0.9% |

A bound of 15 s still let a 90 s window be 16% off. I blamed the passing of slots, and rewrote that, with no effect: one lane stayed at −16% through three variants.
A trace of that lane showed it at three times its share two seconds after the start, and then idle for 30 s to repay. It had taken slots that nobody wanted, before any gossip.
Forgiving those (0a52ac5) took `main-job` from 16.4% to 1.5%, and `flood`, among lanes due 20 slots, from 13.2% to 1.2%.

The first form of forgiveness lasted until the lane was back at its rate. On `larkspur.json` three lanes then ran 11 to 16% over for the whole window. The likely cause: a lane may keep borrowed slots within a margin of 20%, so it never got back.
It now ends at that margin, or after 60 s (0ffd832, 9f44350). With the 60 s limit the same workload was at 0.10%.

## The deposit

| Deposit | `main-job`, lanes due 20 | `larkspur-400`, all lanes | stale gossip, 64 peers, 4 min |
| --- | --- | --- | --- |
| 20 s | 2.58% | 5.34% | |
| 10 s | 1.00% | 1.93% | 8.7% |
| **5 s** | 0.44% | 1.36% | 3.0%, 3.6% |

The deposit is also the time in which a lag is settled, so a smaller one forgets sooner. It cost small lanes with long tasks a little: 1.2 to 3.3% on four seeds of `big-peers`, against 1.0 to 1.7% and one 6.0% at 10 s.
Below 5 s it would come near the 2 s by which gossip may be late, and was not tried. The first two columns were measured on f38e50e with the constant changed, the last just before 0ffd832.

## Late gossip

`stale-demand.json` was 159% off at first. The steps, on a copy with 64 peers and a 4-minute window:

| Step | Worst error |
| --- | --- |
| Earned credit is kept through idleness, and an owner asks the others for loans when a need arises (c1184a1) | 92% |
| Unwanted slots are spread by share ([slots](slots.md), b51f2e6) | 10.0% |
| A holder's part of the lane is kept within 1.6 times even | 8.7% |
| 5 s deposit (0ffd832) | 3.0% |
| With no lag, at b51f2e6 | 1.5% |

The bound on a holder's part: on waking, each holder saw its siblings as empty and took the whole target; on draining, it saw them as full and took none.

**Requests for loans are not gossip**, so `gossip_lag` does not delay them. They carry the asker's own queue and balance, as the passing of a slot does; shares, lag and all counters are late.
That is a reading of the workload that flatters us. With those requests 2 s late too, b51f2e6 was 9.6% off, and c1184a1 198%. A lane that is awake for two seconds cannot be served by news that takes two.

The price is traffic: under that workload owners send about 20,000 requests a second in all, as many as their load reports. On steady loads it is 400 to 3,700.

### Two biases that half cancelled

These runs have 64 peers and a 150 s window, in which the ideal scheduler is 2% off. So the table gives the root mean square over the steady lanes, and the mean error of two groups. Seeds 1, 2 and 7, where run:

| Step | RMS | Steady `ads` lanes | On/off lanes |
| --- | --- | --- | --- |
| Before (c36c841) | 1.9, 1.9% | +2.4, +1.6% | +2.4, +2.6% |
| Common lag fades in 25 s, not 5 | 1.8, 2.2, 1.7% | +0.5, −0.5, −0.5% | +3.7, +3.8, +4.1% |
| An owner's own report is as late as the others' (d59c932) | 1.0, 1.1, 1.4% | +1.3, +1.2, +2.5% | −2.0, −2.3, −3.3% |
| **Waiting tasks earn credit; a borrowed slot has 32 hops, not 16** (b71ac92) | 1.0, 0.8, 0.8% | +0.3, +1.2, +1.6% | −0.7, −0.9, −1.3% |

I first blamed the bound on debt, but a trace showed the lag far inside it. It showed the common lag swinging by a second, against the rates of the `ads` lanes, whose large siblings come and go.
Mending that bared the second bias: an owner saw its own holder wake 2 s before the rest, took the lane for content, and charged it nothing. The third row also has a wider audience for requests and a longer least grace.

On the whole file, 400 peers for 10 minutes, a2b3e8f is 0.94, 0.95 and 0.72% off on those seeds, and the ideal 0.91, 0.90 and 0.85%. Ten seeds of 9f44350 had given 2.1 to 3.5%.

With 10 ms added to every hop, the worst error went from 5.5 to 3.4%. Utilisation is then 95%, before and after: slots idle in transit. Cutting the hops to four won 0.15% of it, and put a small lane 43% over.

## Lanes that wake together

On separate machines a lane due 4.9 slots was 37% off. The simulator gave 32% with one seed of `larkspur-400`'s lanes on 64 peers. The lane had started 23 tasks in the first half second, when it took the idle pool for its own, and still ran ten of them two minutes later.

Limiting every lane that wakes on an idle pool would delay every lone burst, and was not built. The limit applies when an owner sees two lanes wake and knows of no load at all (a2b3e8f).

| Worst error, and among lanes due 20 slots | e4617b5 | a2b3e8f |
| --- | --- | --- |
| `larkspur-400`'s lanes on 64 peers, 10 minutes, seeds 1, 2, 4 | 13.0, 2.5, 2.5%; 1.1, 0.1, 2.2% | 1.9, 1.5, 1.3%; 0.2, 0.2, 0.1% |
| `main-job`, seeds 1, 2, 3 | 4.4, 2.9, 3.7%; 0.8, 0.4, 0.8% | 1.2, 0.6, 1.0%; 0.4, 0.1, 0.3% |

Seed 1 was still 13.1% off one commit earlier. The first lane to reach an owner is not limited, nor is a rush on a pool that has some load, nor lanes too few to share an owner.
`changing-lengths.json` is that last case: if its lane of long tasks wins the start, it is still repaying in the window. Four seeds gave 2.95, 0.13, 0.06 and 0.05%, and 2.49, 1.37, 0.08 and 2.51% at e4617b5.

## Bursts

`bursts.json` stays at 1.5%, against the ideal's 0.6%. The steady lanes get what the bursts miss while they ramp up. Credit for a burst's tail took it only from 1.6 to 1.5%.

## Tasks at a dead worker

On real processes `smoke.json` was 3.8, 4.8 and 8.5% off. Its killed peer's tasks counted as service until the removal 12 s later, and were then refunded near the end of a 35 s window.
A suspect's tasks now stop counting at once. Over twelve simulated seeds the small lane's error went from between −2.8 and +2.5% to between −2.0 and −0.8%.

## Shards for each lane

| Shards (b233fd7) | `larkspur-400`: all lanes, lanes due 20 | `main-job` | `one-lane`: accept p99 |
| --- | --- | --- | --- |
| 1 | 4.2%, 0.04% | 1.5%, 0.76% | 10.1 ms |
| **4** | 1.2%, 0.21% | 1.9%, 0.41% | 6.4 ms |
| 16 | 1.5%, 0.32% | 1.0%, 0.52% | |

One seed each, and the differences are within what seeds give. Four stays: one shard puts a whole lane on one thread, which the simulator does not charge for, and sixteen makes it four times as likely that a lane has a shard out of reach.

## A slow feed looked like unfairness

To spare one-core machines, 12b4ec2 gave a follower of the feed one page every 3 ms for each owner: 192 ms on a large pool. `thin-lanes.json` went from under 1% to 56% off, and no test in the suite noticed.
Its clients keep 1.5 times their share unfinished, so lanes of short tasks ran dry while their results sat unread. 5a4bc7f takes the pacing out: 0.12%. `ClosedLoopSharesTest` now fails if the pacing is put back.
What those lanes left was spread badly, with a few small lanes at one and a half times their due. A borrowed slot has since been given twice the hops, but that case was not run again.

## Lowering a cap

New permits were minted at one shard and could start a task there while others still ran more than the new cap. A lane capped at 6 ran 7 just after being lowered to 5; the black-box check found it by hand.
Nothing now starts under a changed cap until every shard in reach reports that its running tasks are covered.

## The finer rules, with their stories

These details held when the manual was shortened for 0.9.0.

| Rule | Story |
| --- | --- |
| For tasks that fit only some peers, the sure share is the same fraction of those peers, or of their devices if those run out first. | `Scarcity`, `GpuPool` |
| GPU or labelled tasks that plain ones pass use what other lanes leave. One of them goes first when none has started for ten minutes. | `PassedTask` |
| Lag that all backlogs have in common, as after a stall, fades in about 10 s. | `ShortLane` |
| A lane that is due under 2 slots, holds eight times its due, or has tasks that cannot be slowed, can be 24 s ahead. One that is due under a slot can also be 24 s behind. | `SmallTeams`, `Share` |
| A lane at its due starts beside one that is 4 s ahead, up to a tenth more than it can pay for. | `ShortLane` |
| Where slots change hands often, a lane that is only a little short waits 1.5 s for one before it slows others, unless it is 2 s behind them. | None. It acts in large, busy pools, and [stays for now](five-rules-that-stay.md). |
