# Spreading load among the owners

All figures are simulated.

## Problem

Every owner sent its report to every other four times a second (e4617b5). With 64 owners and the tasks of `larkspur-400.json` that was 16,467 messages a second, and all else came to about 8,000.
A sharp change of need went to every owner too, and most such changes were a missing spare slot or two.

## Options

| Option | Messages a period, 64 owners | Outcome |
| --- | --- | --- |
| All to all | 4,032 | Built first. |
| All to all, once a second | 1,008 | Reasoned only. News is 500 ms old on average, and each report is still a burst of 63 sends. |
| Only on change | | Reasoned only. On a full pool every shard changes in every period. |
| A grid: along rows, then down columns | 896 | Reasoned only. One silent owner blinds a column to a row. |
| One relay | 126 | Reasoned only. It needs a second protocol for when the relay is silent. |
| **Three relays, read in turn** (f1eaea4) | 317 | A silent relay costs a third of the reads, so there is no timeout and no fallback. |

A relay answers with every report whole, so it sends 21 times the bytes that an owner did. With 1,000 busy lanes that should be about 5 MB a second, which is an estimate. It could send totals for the lanes that the asker does not hold.

| Messages a second | before | after |
| --- | --- | --- |
| Reports, `main-job` | 4,278 | 651 |
| Reports, 64 owners | 16,467 | 1,270 |
| Requests for loans, `main-job` | 985 | about 300 |
| Requests for loans, `stale-demand` on 64 peers | 19,483 | about 7,500 |

A request now goes to six owners, and to more for each slot that is owed (25eeb8f). With two more a slot, `stale-demand`'s errors were up to a quarter larger than with all owners, so it is now four. The table was measured with two.
The simulated p99 of `main-job` went from between 3.0 and 3.9 ms to between 3.2 and 3.4 on four seeds.

## A slower tick

Ticking every 250 ms instead of 125 was a little worse on most workloads: `thin-lanes` 1.8% against 1.0, `main-job` 3.2% against 2.4, on one seed each. The tick was 7% of the simulator's time on `main-job`, and it stays.

## Relays made gossip less late than asked

`gossip_lag` delays a report on its way to a relay. A relay at first added its own report to its answer, undelayed, so 3 owners of 64 escaped the lag. It now passes on only what it has heard (d59c932).
