# What testers saw after 0.7.0

Five model testers worked on real, unchanged peers. Three looked for new bugs in 29fed383, and two then tried to break the mends. Their 42 finds are in [bugs](bugs/README.md). This entry keeps what held, their verdicts on changed tests, and their leads. A trial ran once unless it says otherwise, mostly on crowded cores. Leads come from reading unless they say otherwise, and later mends may have closed some.

| Part | Ids | Code | Finds |
| --- | --- | --- | --- |
| The core, by clients' records | `core-*` | 29fed383 | 12 |
| The operator's tools | `repairs-*` | 29fed383 | 9 |
| Clients, and what a task meets | `senders-*` | 29fed383 | 9 |
| The mends of stops and late changes | `recheck-stops-*` | 980d1b3e | 6, of which mends caused 5 |
| The mends of files, images and backups | `recheck-files-*` | bff86b94 | 6, of which mends caused 5 |

No tester tried the mends of shares, Python, Slurm, hung disks or forced recoveries, or those that answered the rechecks. Nobody checked a record of clients' calls against the promises after the last mend.

## The core

No accepted task vanished or had two results, and the ledger was never overspent. Disks were hung with `fsfreeze`, and links slowed by a proxy. No errors were planted to try the new checkers, and no pool had zones.

| Faults | What held |
| --- | --- |
| Slow and lossy links | 2,509 tasks and 27 evictions. Only the audit log was wrong (record-5). |
| Hung disks and kills | 2,925 tasks and 33 evictions, but for core-8 |
| Kills, pauses and splits, with a retention of 10 s | All 330 followers |
| All disks hung for 60 s | The pool came back. Four tasks of 1.5 s were charged over 4 s, probably for lack of CPU. |
| Four faults, with 4,500 jobs on one shard | All 6,300 tasks |
| Slow links and pauses, on idle cores | 62 waiting submissions, 45 evictions and 393 time limits. A first run on crowded cores had failed tasks for their limit. Between the two, the checker was changed to skip tasks that the load had cancelled. |
| Two splits of 100 s | 4,194 tasks |
| An outage of 330 s | All were charged exactly within 18 s, though they owed more than had been minted. |
| Ten faults in ten minutes | Four lanes were within 1.4% of their shares. |

Promises that need scale or other tools were not judged.

**Leads.**

- The finds' causes may also strike a task that is cancelled or frozen in its launch, `LeftoverGrace`, the SIGTERM of a time limit or an eviction, a late `CancelJob` or `SignalRun`, a withdrawn request, a half-sent sibling, a stopping peer, and peers without cgroups.
- A preemptible task that has ended, and waits for the file store, looks evictable.
- If a follower's shard is away for over a retention before it has sent `Follow`, it should hear that a successful job is forgotten.
- With both `after_each` and `after`, an item can expire before it is asked for. The last tester saw that once.
- After all peers were killed on crowded cores, none was ready in 45 s.
- Slow disks, narrow links, and a power cut during a hang were not tried.

## The operator's tools

- 1,156 tasks came through a roll from 0.7.0, a new key, drains, wipes, moved folders, spreads, a kill, a backup and a refound.
- Two storms of forced recoveries, with 144 and 282 tasks, found only repairs-7.
- With a cache of 12 MiB, all that ran of 320 tasks got the right bytes. A full store lost nothing, twice.
- About 4,800 lanes and 485 jobs were restored, with their files and output.
- A refill kept a dead lane from its successor. A pause during `recover` lost nothing, though the command had to be repeated.
- An imported follower went on waiting for its job's third lane.

**Leads.**

- A nearly full store flaps, as its probe fits and a piece does not. That made 283 epochs in 7 minutes, and a task succeeded only in its 28th attempt.
- `recover --yes` is not tied to what its dry run said, so a shard may start empty if its last copy has gone meanwhile.
- A store that is handed over keeps the pins from after the backup, which `Pin.plus` may join to new ones.
- A refill of many shards stops at its first refusal, and leaves the others listed as waiting.
- A worker that owes output to a lane that has died may never finish its drain.
- S3, a cache on a full disk, `forget`, and tokens under faults were not tried.

## Clients, and what a task meets

- Two storms of 180 s, one with namespaces and fork servers and one with only Landlock, ran 1,242 and 1,436 tasks under three accounts. No account, exit code, output or scratch folder was wrong, and no at-most-once task ran twice. One call in each failed with `output_lost`, which was not traced.
- Warm interpreters under a named account took signals, requeues and a kill for memory rightly.
- Landlock as root hid the key, the data and the store, also with a late mount and 30,000 files beside the key.
- The command line took 13 odd job names, and 12,800 reads by `JOB:ITEM` while the tasks ended.

**Seen once.** A cancelled task that requeues itself ends as "cancelled while waiting", with no output. A warm call's `/proc/self/environ` has the first task's id. Under Landlock no file can be made directly in `/var/tmp`. An account named `CORP\ann` is refused.

**Leads.**

- With `root_squash`, a named account may reach a hidden path that the peer cannot.
- `job logs` ignores the job's state, so it may exit with 0 for an abandoned job.
- A listing that gave a task twice would make its name ambiguous.
- A store that flaps could fail a task at its 200th hand-back.
- A job that is named like a task id may make `allot cancel` hit that task.
- The Java client's own calls, the examples, HTTPS, splits, encodings, Landlock without root, and fork servers that are slowed or evicted were not tried.

## The mends of stops and late changes

- Four peers and a worker went to the new code, back, and forward again, with kills and a cut. All 231 jobs and the ledger were right, and an early finish was refused.
- 40 of 40 late cancels and releases got 412. On full disks, ten cancels and a lane's removal worked.
- A pool's stop was called off after it had ended its tasks. Plain ones ran again, and at-most-once ones were `lost`.
- The restart of a peer that was cut off was refused, twice.

| Changed check | Verdict, by reading |
| --- | --- |
| `RunCheck` | Too loose, as it excused a repeat before the task wait had run out, and after a cancel |
| `ViewCheck` | A little too loose, as it excused a lost vote in a pool of any size |
| `PlannedStops`, `Operator` | The deadline is the same, but wrong advice to forget a disk would pass. |
| `UpgradeFaults.heed` | Acceptable, though it trusts the text of a refusal |
| `MemoryUse`, `SimulatedRunner`, and the unit tests and stories | As strict |
| `LateRepeats` | New. It runs only at level 6, and repeats no rerun or signal. |
| `format-5.json` | Not judged |

The first three were then tightened (10ff663a), which [a second reader](reading-changed-tests.md) has checked.

**Leads.**

- With old owners and a new worker, those at-most-once tasks once ended as `failed` with 137.
- A `failing` mark may pass for a request to restart, in `StopOrder.requireNeedless`.
- A new client's drain and recovery send fields that an old peer refuses.
- Stopped peers' votes, placement, bad sectors and the race of a lane's removal were not tried.

## The mends of files, images and backups

- A backup of 0.7.0 passed its check, and was restored twice. The new command line saved an old pool, and a held follower from before the upgrade got its files.
- Followers and `job get` had the right files after a rerun, an extension and another rerun, and after results had expired.
- Absolute, dangling and looping links worked, as did overlapping inputs, and images with zstd, plain or repeated layers.

| Changed test | Verdict, by reading |
| --- | --- |
| The cache's tests, now in `TaskInputsTest` | Stricter. Two went with the overlay, fairly. |
| `FileStoreTest`, on a later job of the same name | A little weaker, but it still catches the wrong job. |
| `PackingTest`, on a folder that becomes a link | A little weaker, as it would miss `OutputPacker` losing its fence |
| `BackupStoriesTest`, and the other tests of files, images and backups | As strict |
| The adapted script of files-13 | Weaker, as it no longer reaches the search among pins alone |
| The adapted scripts of backups | As strict |

**Seen once.** A collected link into a virtual environment fails its task with 126. `--collect '{,log}'` takes the whole folder. Times before 1970 or after 2262 are clamped. A backup of level 6 that is restored beside an empty store needs its `pool` object written by hand, as the error says.

**Leads.**

- One damaged pin makes `Pin.read` call the store away, which may block its job's followers and its lane's expiry.
- Slurm, the `Executor`, faults of S3, registries, signatures, full disks, quotas, and files in a pool of both releases were not tried.
