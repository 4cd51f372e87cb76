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
Its clients keep 1.5 times their share unfinished, so lanes of short tasks ran dry while their results sat unread. 5a4bc7f takes the pacing out: 0.12%.
Still open: what those lanes left was spread badly, with a few small lanes at one and a half times their due.

## Lowering a cap

New permits were minted at one shard and could start a task there while others still ran more than the new cap. A lane capped at 6 ran 7 just after being lowered to 5; the black-box check found it by hand.
Nothing now starts under a changed cap until every shard in reach reports that its running tasks are covered.
