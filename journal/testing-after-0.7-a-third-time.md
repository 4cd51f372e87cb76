# What the third testers saw

After [the second mends](testing-after-0.7-again.md), three new model testers looked for bugs in 91a3c143, on real, unchanged peers. Their finds are in [bugs](bugs/README.md). This entry keeps what held, and their leads. A trial ran once unless it says otherwise. Later mends may have closed some leads.

| Part | Ids | Finds |
| --- | --- | --- |
| The core | `ledger-*` | 3, of which 2 were new since 0.7.0 |
| The operator's tools | `keeper-*` | 4, of which 3 were new since 0.7.0, by reading |
| Clients and connectors | `callers-*` | 21, whose scripts all fail on 0.7.0 too |

## The older scripts

On 91a3c143, we ran the scripts of history, disks, operator, clients, ops, user, design, reports, tasks, leads, first-look, promises and public, and those of tenants. Each ran once, two at a time, on four cores that builds shared. Of 152, 143 held.

| Scripts | Outcome |
| --- | --- |
| disks-4, first-look-2 | They showed their known bugs. |
| disks-3, history-5, leads-13, promises-4, tasks-10, tasks-14 | They cannot run as written, as on 0.7.0. |
| tenants-1 | It timed out in its set-up. |

Of the black box's 148 scenarios, 136 passed on four quiet cores, and nine need 13 cores and did not run. Three failed. `slowed-split` left [borrowers at speed 0 for 20 s](bugs/lanes-left-short-in-the-swarm.md), and `outage-reports` showed [a bug of our own mends](bugs/cut-off-peer-refused-usage.md). `shares` failed once, with lanes 6.2% over and 5.7% under, which was not traced.

## The core

Seven storms on 5 to 13 peers had 38,828 calls and 19,324 tasks. Their faults were kills, pauses, splits of 60 s, lost packets, cut zones, full disks with power cuts, damaged stores and jumps of clocks, and some had a retention of 12 to 15 s. Acceptance, single results, keys, feeds, conservation, caps, at-most-once tasks and 215 evictions held. Two storms also judged holds, reruns and revocations. The alarms that the tester traced came from its harness. 5,647 fuzzed calls held too.

Shares over ten minutes and unreadable sectors were not tried. Nobody checked whether the splits used up an allowance.

## The operator's tools

- 1,392 tasks each ran once through an upgrade and back.
- 600 stories of pipelines had no false success, but most of their reruns failed by the tester's own mistake.
- Two storms with backups lost nothing, and 60 cancels stood through a refill.
- Full disks served a cancel, the upgrade's finish, a stop and a backup.

**Leads.**

- A repeated revocation gets 404 at once, without waiting for peers that are cut off.
- After a refill, the grace period of forgotten runs may be cut short.
- A rerun after a restore empties the first run's `--stdout` file.
- During an upgrade, a sweeper of 0.7.0 ignores what backups hold.
- A removed lane whose name is reused loses its registry login.
- S3, registry logins, certificates, `allot keys` and drains were not tried.

## Clients and connectors

- A storm of 20 faults on five peers used HTTPS and named accounts. It had 236 Java jobs and their followers, 6,224 results that were each fed once, 168 whole listings, 93 Java and 44 Python calls of `run`, and 1,575 calls of an `Executor`. All were right.
- A storm of 12 faults had an outage of all peers for 30 s. None of 125 calls of `sbatch` made two jobs, and five that failed left none. Also right were 41 singletons, 36 calls of `srun`, 54 queries, 21 of `submit --wait` and 19 of `job logs`. Two of `srun` and two of `job logs` failed, and said so.
- Neither storm's checker was tried against a planted bug.
- Feeds and 159 listings of 890 tasks were right through nine changes of lanes.
- Common tools, steps and Python calls worked under Landlock and in namespaces, each under a lane's identity and a named account. Fork servers worked under a named account.

**Leads**, all by reading.

- Java's `TaskRequest` copies `command`, but not `env`.
- A proxy's 4xx after a try of unknown outcome makes `sbatch` forget a job that is stored.
- Java's `await` gives no output, and no error, for a task with a `stdout` file. Python raises `output_lost`.
- `FeedEnd` never renews its patience between two outages.
- `--script` removes carriage returns that are meant, as in a here-document. Over HTTP they stay.

`make`, Snakemake, submitit, Dask, Parsl and peers without root were not tried. Arrays of 200,000 and 300,000 outlasted the tester's limit of 80 s, on crowded cores. Nothing was compared with real Slurm.

## Attempts to break the new mends

More model testers each took some of the mends.

| Mends of | Ids | Finds | What held |
| --- | --- | --- | --- |
| Files and backups | `recheck-keep-*` | 7, all in the mends' own code | 12 backups across a roll, 24 jobs of three lanes with one digest each, and 488 copies on a slow S3. After the next mend, the scripts of the first six, and of keeper-2 and keeper-3 |
| Restores, stops and clocks | `recheck-back-3` to `recheck-back-8` | 6, of which the mends caused 3 | Late followers of three kinds after a restore, 24 followers where nothing was lost, four Slurm tasks of both releases through three restores, the new audit entries, and the scripts of keeper-1 and keeper-4 |
| Python and Slurm | `recheck-fronts-*` | 4, all caused by mends | Its write-up does not say. |
| Jobs and followers | `recheck-links-*` | 8, of which the mends caused 6 | The mend of swarm-1, 94 times of 94, with a gateway that stopped during a request |
| Shares | `recheck-shares-*` | 5, of which 4 came from two mends that were then undone | A task of 8 slots under a cap of 16, beside nine siblings |

**Leads on files.**

- In four runs of five on 0ffa0db4, with a retention of 20 s, a copy of output or a collected file of 72 MiB was never written. One had no fault. The tester did not rule out its own harness. Two possible causes were then confirmed: [a collector that tried again was charged twice](bugs/file-quota-is-rough.md), which is mended, and [one failed write drops a copy](bugs/output-is-on-one-disk.md), which is open.
- Once, before that mend, 8 s of 503s dropped such a file under an empty quota of 100 MiB.
- A stalled sweep may delete a later backup's files. Restoring one of the two held backups gives up the other's. A backup holds none if the store has been away since the upgrade's finish.

**Leads on restores and stops.**

- recheck-back-1 and recheck-back-2 were leads that held. In the second, a restored task is declined once for each forgotten attempt's `--stdout` file, which only inflates its count.
- Resending a finished job may make it count as extended.
- A forgotten attempt that still runs may share its `--stdout` file with the restored one.
- No roll or storm was tried.
