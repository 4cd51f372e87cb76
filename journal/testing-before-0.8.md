# What testers saw before 0.8.0

Three new model testers looked for bugs in 5e5d9978, on real, unchanged peers. Four more then tried to break the mends. Their finds are in [bugs](bugs/README.md). This entry keeps what held, and their leads. It is by their reports, and a trial ran once unless it says otherwise.

| Part | Ids | Finds |
| --- | --- | --- |
| Clients' records against the promises | `witness-*` | 5, of which one was new since 0.7.0 and two were gaps in a mend |
| The operator's tools | `steward-*` | 7, mostly gaps in mends |
| Clients and connectors | `scripts-*` | 12, of which 10 were new since 0.7.0 |
| The mends of the clients | `last-calls-*` | 11 |
| The mends of suspension, output, backups and stops | `last-store-*` | 4 |
| The mends of shares and usage | `last-shares-*` | 2, both only in reports |
| The mends of jobs | `last-jobs-*` | 1 |

The last testers still found new bugs, so more are likely. The mends of last-calls-8 and 9, last-store-1 to 4 and of an invalid request's parts came too late for a further tester.

## The record against the promises

Twelve storms had 181 faults, 107,407 calls, 26,879 tasks and 8,999 late copies of requests. The checker caught ten of ten planted errors. Three of its own rules were eased after they had fired wrongly. The storms ran before the mends of the finds.

| Promise | What was seen |
| --- | --- |
| Every accepted task gets one result | It held for 22,220 acceptances, through empty, old and unpowered disks. The feed gave each result once. |
| Slot-time is conserved | 841 audits never had more than was minted. 3,028 sleeps were charged exactly. |
| A task starts once | It held for 16,764 attempts and 4,706 at-most-once tasks. |
| A removed peer's holdings return | 109 removals took 5 s at most. |
| Followers and job states | They held in the storms, for 2,304 starts and 7,189 states. Aimed requests broke them (witness-2 to 4). |
| A late request touches no later work | 5 of 1,372 held tasks ran (witness-1). One extra entry in the audit log was not traced, and probably has that cause. |
| Shares under stale demand | They were within 3% on five peers with links of 40 ms. |

Shares over ten minutes, large pools and the timely expiry of results were not judged.

**Leads.** A first request that names a part in a second lane may be withdrawn as in witness-3. After a power cut of all peers, two wrong clocks and two right ones are a tie with no confirmed date. No split outlasted a shard's allowance.

## The operator's tools

Two storms moved peers both ways between 0.7.0 and this release, under 219 pipelines and 1,607 tasks. They held, as did four live backups, 12 styles of resend, and a backup of level 5 that was restored on 0.7.0. Secrets lasted through a change of key, restores and a refound. Old Slurm jobs and `Executor`s, an ordinary user's peers and registry logins worked.

**Leads.** SIGTERM with over 10,000 owed copies, `allot restart --all` under a supervisor, and certificates were not tried. The S3 store was a stand-in.

## Clients and connectors

Eleven faults on four peers, under 55 `Executor` jobs and 16 arrays of `sbatch`, broke nothing, and neither did 1,089 racing cancels. 51 of the Python tests of 0.7.0 and ten of its commands passed against the new pool. Twelve of 13 kinds of submission were resumed across an upgrade, and the other is scripts-9. With no faults, make, submitit, Snakemake, joblib and about 30 uses of `srun` worked.

**Leads.**

- A job that a rank sends by `sbatch` inherits `PMI_FD` and `OMPI_MCA_pml`.
- `os._exit` just after a call's acceptance leaves its job incomplete.
- As in 0.7.0, a rank that does not read piped input blocks the others, and an `srun` in the background ignores SIGINT.
- The Java client as a library, and make and Snakemake under faults, were not tried.

## The mends

| Part | What held | Leads |
| --- | --- | --- |
| Clients | After the last undoing, 51 of 52 small programs gave the value that 0.7.0 gives. So did 36 cancels in a stall, 33 shuffled lists, 40 calls from threads, signals, and `scancel` during 25,000 elements. | A list of one item, its followers and then the other items may still fill the lane. A set with no file times may be padded wrongly. Java's order of sending, a proxy's 404 and the lock around generators were not tried. |
| Storage and stops | Seven other shapes of suspended script, 700 owed copies through a restart, SIGTERM and a stop, five refounds with a wrong clock, a backup of 0.7.0, and 590 cancels through a refill | The command line of 0.7.0 reports success for `stop --all` beside a worker that is cut off. Once, a peer was alive just after that command, beside a hung store. A roll's vanished worker was not tried. |
| Shares | Six backlogs were within 1.7% through ten pauses and a crash. A lane that kept its floors was 3.9% over. Fourteen routes of a cut-off peer answered as documented. | As in 0.7.0, a peer that restarts without a majority gives a scraper 503. A lane that keeps its floors beside one that is 8 s behind might pass 5%. |
