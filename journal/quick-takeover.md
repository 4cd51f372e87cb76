# A new owner within a fifth of a second

## The problem

A silent owner stopped its lanes for 1 to 2 s, and a silent zone for up to 15. [Five seats](five-seats.md) has the baseline and the method. All figures in the tables are simulated.

## Probation, and not quicker suspicion

Suspicion copies every seat of the suspect and starts its removal, so a false one is dear. Replicas also cannot tell an idle owner from a dead one without a beat every 50 ms. So the quick step got a state of its own, which moves ownership within the set and copies nothing. It is set off by whoever waits, and checked by five voters. They poll every seat at once, so that no shard goes to a dead heir, and the first that answers proposes, so that a dead proposer costs nothing. Sealing is untouched.

## What each step gained

A silent zone, seed 1, with each step added to those above it:

| | p99 of the first 5 s, ms | Longest |
| --- | --- | --- |
| Five seats (worst of three seeds) | 14,102 | 14,643 |
| Probation | 3,941 | 3,942 |
| Clients probe other peers while one is late | 157 | 311 |
| The roll call's patience follows the round trip | 135 | 186 |
| A shard stays open through changes of a set that is not whole | not taken | 186 |

The last step gained nothing here. It stays because reloading a shard forgets which orders never left.

With everything, in the worst of three seeds, which are also those that were traced:

| | p99 of the first 5 s | Longest | Owner moves |
| --- | --- | --- | --- |
| 5% silent | 132 | 134 | 5 |
| The same, with the proposer and owners | 129 | 182 | 9 |
| A silent zone | 157 | 273 | 9 |
| A flapping zone | 270 | 282 | 6, from 121 |
| Two lossy machines | 373 | **1,424** | 2 |
| 290 stalls of 0.2 s in ten minutes, 15 peers | 199 | 205 | **28** |

Regions 80 ms apart moved no owner, and the healthy p99 stayed at 9 ms.

In one run of six real peers on three shared cores, a cut-off zone gave a p99 of 627 ms in the first 5 s, and a longest wait of 778. That was not traced.

## What failed

- **Believing one sentinel.** One that lost packets passed over 48 healthy peers. Now two must agree.
- **Three sentinels.** The oldest voters also own the first shards, so an aimed fault hit all three, and then four of five. The last that answers is now believed alone.
- **Four, then eight answers at 250 ms** to earn tasks back. Four let a lossy peer through, and eight kept the only workers idle for too long after a brief cut. Twenty at 30 ms do better at both.
- **Discounting only the silent peers' accusations.** A zone that had just got tasks back unseated six healthy peers with what it had seen while cut off.
- **Resending at once after a view.** Peers that had yet to hear of it passed messages to a dead home, which cost 1 to 1.5 s. Such a call is now followed up after 50 ms.
- **Sentinels that vouch for the accused** (1787e06d, c6e577dc). The polls shifted the test of a slowly spreading split from 2 healthy suspects to 15. Over twelve seeds the mean was 7.8 without polls and 9.4 with them, and three forms of vouching left it at 9. The cause was a voter that took over as proposer, had missed the defences, and judged within 20 ms. It now waits a second, and the mean is 4.8, with one seed of twelve still over that test's limit.

## Where to go on

[A later entry](silent-workers-and-lost-packets.md) takes up most of these.

1. A lossy machine still gets tasks now and then in a pool of 150, up to the end of the run. It also teaches the sentinels patience, which slows other takeovers and hid a second lossy machine for 25 s. TCP's count of retransmissions would tell loss from stalls.
2. Each new sentinel learns its patience afresh, which is my guess at the 28 moves. The view could carry it.
3. Heirs have no warm links to other owners, and homes move with shards. The simulator's handshakes cost no CPU, so only real machines can show what that costs. 4,000 peers were not run.
4. Only calls and notices raise doubts. Workers' reports and deciders' messages could too.
5. The Python client waits a whole second for a silent peer to which it has no connection open.

## Membership in detail

These details held when the manual was shortened for 0.9.0.

A peer gets tasks again after 20 timely answers in a row, which take under a second. Each relapse makes that four times as many, up to 320. It owns shards and gains seats again after 30 s with no late answer. Until then its accusations do not count, and a zone with two such peers is given no shard that has a good owner.

After a false alarm the sentinels wait twice as long as that answer took, but at most four times as long as before, and at most 1 s. Their polls pass this patience on, and unless answers keep coming late, it halves every 15 s down to 240 ms, and then every two minutes. They learn another for a zone that is mostly silent, so one machine's stalls do not slow that takeover.

Fewer than half of the stable peers can be on probation, and none is put on it in a pool of three. Those that answer again leave it early to make room for the silent. While most of a zone's stable peers are silent or suspect, shards send no peer there a task that it has not asked for.
