# Testing the mends to 0.5.0

Three model testers tried 0.5.0 again, by part, and found 26 more bugs. Four others then read the mends and tried to break them on real peers. They found 28, most of which a mend had caused, though each mend had a test that failed without it. Three of the 28 came from mends to the mends. So a mend that no second reader has attacked should not be trusted. Each find has its file in [bugs](bugs/README.md).

A second pass followed. Three model testers, of clients' records under faults, of users' work and of an admin's, found 29 bugs (`record-`, `users-` and `admin-`). Four testers of the fixes then found 27: four in shares, six in storage, ten in users' work and seven in cells. One of those, recheck-users-10, was only a lead until a story showed it. Three mends were taken back, as they did more harm than their bugs: those of K8 and K10, and [a quorum of half of four voters](bugs/half-of-four-made-two-pools.md).

The whole black box ran too, but for the scenarios that need 13 CPUs. At first 112 of 120 passed. The failures led to [box-1](bugs/running-output-lacked-a-block.md), [box-2](bugs/crash-lost-more-tasks-than-they-had-slots.md) and two faults in [charging by progress](charging-by-progress.md).

In a third pass, three new testers found 23 bugs: three in the core (`ledger-`), twelve in the clients (`sdk-`) and eight in the operator's tools (`keeper-`). The first checked 91,600 calls through about 110 faults, and found nothing lost. The last opened busy pools of 0.3.0, 0.4.0 and 0.5.0, and went back to each from a backup. Testers of the fixes found 24 more (`recheck-seats-`, `-gaps-`, `-names-`, `-votes-`, `-widths-` and `-copies-`), and again a mend had caused about half.

In a fourth pass, three new testers found 18 bugs: three in the core (`ring-`), nine in the clients (`desk-`) and six in the operator's tools (`kit-`). None lost an accepted task. The first checked 127,000 calls and 47,000 tasks through eleven storms, on 4 to 136 peers. The second ran most examples in the manual of 0.5.0, and each worked or had its upgrade step. The third checked 7,600 tasks through 97 random operations, among them upgrades and restores.

Five of the fault seeds 4001 to 24000 failed, and two of those [lost writes](bugs/new-disk-stood-for-one-that-had-moved.md). After the mend, seeds 24001 to 44000 all passed at `0565fed0`. Of the 15,700 seeds from 50001 on, three failed at `ad555b18`, and none of them lost anything. [One](bugs/two-members-swapped-addresses.md) is mended, and [two](bugs/backup-from-before-an-emptying.md) are open. `./mvnw verify` passed on two cores at `9603fac4`, in 36 minutes.

## What the mends cost

`allot bench` on `workloads/short-tasks.json`, cut to 40 s, ran three times on each commit in turn, on 32 cores of an AMD EPYC that other tenants shared.

| | 0.5.0 | `bb7dc52c` |
| --- | --- | --- |
| Tasks a second | 74,400, 82,700, 91,200 | 79,600, 88,500, 89,500 |
| CPU for a task | 0.178, 0.166, 0.157 ms | 0.170, 0.144, 0.160 ms |

A second such comparison took in the mends of the second pass.

| | 0.5.0 | `93561e69` |
| --- | --- | --- |
| Tasks a second | 92,100, 81,800, 98,400 | 85,600, 91,400, 90,300 |
| CPU for a task | 0.163, 0.163, 0.152 ms | 0.170, 0.156, 0.160 ms |

A third took in the third pass, and `main-job` cut to 60 s.

| | 0.5.0 | `d1f6c816` |
| --- | --- | --- |
| `short-tasks`: tasks a second | 82,000, 100,600, 96,500 | 105,100, 95,100, 92,600 |
| CPU for a task | 0.170, 0.146, 0.156 ms | 0.128, 0.148, 0.153 ms |
| `main-job`: median start wait | 4.8, 4.5, 4.7 ms | 4.7, 5.1, 4.7 ms |
| Its p99 | 11.4, 10.3, 11.0 ms | 10.7, 11.5, 10.5 ms |
| Its worst lane over 30 s, which is too short to judge | 7.4, 6.5, 6.7% | 8.4, 5.7, 10.0% |

All these differences are within the noise. The launch of real commands is not in these figures. Costs in availability are in the bugs' own files.

## What no tester has tried

The last testers worked on `5af62d49`. **Nobody but its author has attacked any change after it**, or judged the tests that those changes touched. In earlier passes about half of such mends had a fault. They are:

- Which new disk stands for a lost one, the guards against copied folders, and the wait for a silent member's address.
- Links to a name that led to another peer, inodes, readiness beside a dead voter, cordons by name, and the upgrade on a full disk.
- The notes of large gaps in jobs, `later`, the search for a single task's key, and an expired job over several lanes.
- The mends of the `desk-` finds: make, Snakemake, lists of commands, and the `Executor`.
- A capped lane's slot, which now travels with its permit.
- The admission of two members that have swapped addresses.
- The scenario `upgrade-stopped`, which failed only for the three fields that jobs have gained. It now requires the values that an old job's counts imply.

These were in the testers' copies, but were not tried:

- The last resort for processes, a slowed task's priority in its grace period, and the alert on full disks.
- Backfill by itself, lanes that need two kinds of peer, debts of commands that sleep, and a stopped peer with slowed commands.
- An expired job's name that is used again in an outage, a drain with readers, and jobs that lack tasks in a split.
- A kill just as a full disk has room again, which only `BackendTest` shows.
- The limit of 20 evictions, a pool on pure cgroup v2, real GPUs, and lanes' identities in a container.

## Changed tests

| Verdict of a second reader | Tests |
| --- | --- |
| As strict | `last-three`, `MembershipHost`, `Defence`, `Means.LOCAL_SHARE`, `SilentPeerTest`, `PlantedBug`, and the stories of jobs |
| Weaker, and then tightened | `expiry`, `HttpLimitsTest` |
| Weaker, and still so | `JobCheck` has one excuse that 0.5.0's lacked, as cancelling a half-sent job now ends its followers. The clients' own record must show that the job was short, both at its cancel and when the follower was sent. The planted bug `TAKE_A_WHOLE_JOB_FOR_ONE_CUT_SHORT` shows that it catches a wrong cancel. |

Another model, which wrote none of the tests, judged the rest. Where a verdict names a mistake, it planted that mistake and ran the test.

| Test | Verdict | What was done |
| --- | --- | --- |
| The limit in `ManyLanesStoriesTest` | Weaker. The bug gave 83 against a limit of 50, but 20 lay within the noise. | It also bounds the bytes allocated: 474 times with the bug, 21 without, limit 40. |
| `CordonCheck` | Weaker. It asked the product whether a halt was due. | It has its own rule. A pool that halts one peer early fails within 16 seeds. |
| The swarm's excuse by the number of voters | Right, as it is votes that a recovery needs. But a pool that gave out too few would have excused itself. | `ViewCheck` requires a vote for each member that is up, and that a suspect keeps its own. A limit of three votes failed 6 seeds of 6. |
| `wrong-dates` | As strict. Only the proof of its own fault had changed. | It also requires that tasks bear one date. Seeds 1 to 5 pass, and 0.5.0 fails. |
| `ExpiryStoriesTest` | Weaker. Each ageing restarts the pool, and results expired under the default retention even if no owner counted any time. | A new story runs through the last ten minutes, and catches that. |
| `ReadingsStoriesTest` | Weaker. Its new cases catch a worker's clock that is trusted, but the old ones had failed for [a bug](bugs/start-wait-counted-a-jump-of-the-date.md). | The bug is mended. The old cases are back, with the slowest wait allowed to read one step low. |
| `WaitingCommandsStoriesTest` | Weaker. A failing case had been dropped, and the first workload of shares-4 replaced by a milder one. | Both are back as expected failures. They give 10.9% for 10%, and 50% for 25%. |
| The test of tasks-18 | Too weak. It allowed 9 lost races in 20, and passed once with its fix undone. | It now allows 6 in 60. On a loaded machine 3 of 240 were lost with the fix, and 217 without it. |
| Charges by progress: `TaskRunTest`, `ResultCheck`, `TaskChecks`, `charge_is_time_run` | As strict for the new rule, by reading. The upper bounds rose with the rule, and so did the lower ones. | |
| `unit-stories`, `ResendStoriesTest`, `Defence` | As strict, by reading. The freezer of version 1 is allowed only where there is no other, and two new stories try it there. The case of an old result moved to `FormatTest`. | |
| The black box's `errors_are_explained` | As strict, by reading. A refusal's status now follows its code. | |
| `slowing_names_its_cause` | Weaker. It excused any slowing for no named lane, once a task had resumed on that peer. | The slowing must fit in the time beside that task. |
| `backlog-back` | Narrower. Its borrowers were no longer real commands. | `backlog-beside-commands` has them, and requires at least the owner's 9 slots. |
| Pools of four, in `RecoveryTest` and `StopStoriesTest` | They ask for less availability, which is the cost of a fix, and now require the wait and its remedy. | |
| `LaneStoriesTest`, `ForcedShardStoriesTest`, `UnfairStoriesTest`, `FullCapStoriesTest`, `FormatSample`, `JobSourcesTest`, `JobStoriesTest`, `JobGapsStoriesTest`, `PeerStoriesTest`, `TlsNetworkTest` | As strict or stricter, by reading. | |

A third model judged what was left, by reading only.

| Test | Verdict |
| --- | --- |
| `DiskImage`, `StoredFields` | Stricter. They also read the store's mark, and decode the new kinds of rows. |
| `Trial.demandASafeStop` | As strict. It has the same steps and the same limit, in helpers. |
| `QuarantineStoriesTest`, `CannedPool` | As strict. They only fill in new fields. The petition bears the pool's own history, so it is not dropped as a stranger's. |
| `ReplacedDiskStoriesTest` | Stricter. Lines were only added. |
| The row `O` in `ExpiryStoriesTest` | It allows one more kind of row after expiry, the open period of usage, which is right. It compares kinds and not counts, so it would miss such rows piling up. |
| `ScriptedPeer`, the fake peer of `test_job_sizes.py` | As strict. They answer the listings that clients now ask for. |
| The new `aLanesPlainTasksDoNotWaitForItsBacklogOfScarceOnes` | Narrow. It looked for one lane's miss by the judge's wording, and now reads that lane's figures. Another lane of its workload is 14% short, and was 7% short before the mend. |

A fourth model, which wrote none of them, judged the changes after `9df5e42f`. It read them, and ran only the tests that it changed.

| Test | Verdict | What was done |
| --- | --- | --- |
| The swarm's machines keep their host names when they move | Weaker, and since undone. It is a real fault, but a milder one, and seeds 4910 and 14626 passed only with both it and the mend. The name also hides the rule for new disks, so two planted bugs must now undo both. | [The loss that remained](bugs/new-disk-stood-for-one-that-had-moved.md) was mended, and the swarm names hosts after their addresses again. |
| `AddressStoriesTest` | Weaker, in the same way. | Its three older stories name hosts after their addresses again, and pass. |
| The swarm's retention of 90 minutes | As strict. Seed 19920's results had rightly expired, no check allows an expiry, and the long outage grew with it. The short retention only adds checks. | |
| `MissedSharesTest` | Weaker. The mended seeds 218 and 327 came after failing ones, so they never ran. | They have a test of their own, which passes. |
| `aLanesPlainTasksDoNotWaitForItsBacklogOfScarceOnes` | Weaker. The lane's figures had replaced the judge's verdict. The judge itself is unchanged. | It requires both, and passes. |
| `SchedulerRig` | Weaker. It let any test pass an offer to another owner. | Only tests that have another owner may. |
| `SpeedTest` | Weaker, and still so. Its bounds are the same, but it leaves out [a task's first moments after a launch on another core](bugs/speed-tests-failed-under-load.md). The case of a neighbour is skipped under cgroup v2, where it failed. | Nothing. The first failed only now and then, so it cannot be an expected failure. The second needs a host with only v2. |
| `anotherRequestsTasksDoNotMakeUpForMissingOnes` | Weaker, and still so. Its old input, identical tasks under new keys, still reads as succeeded. | Nothing. That is how a refused task may be resent, which another test requires. The known issue and an expected failure cover identical tasks. |
| `aTaskOpensOnlyItsOwnGpu` | Stricter, but skipped on a host with no cgroup v2, where the manual promises no such fence. | |
| `SnakemakeProfileTest`, `SlotSetTest` | As strict for the new designs. | |
| `UnwritableDiskStoriesTest` | Stricter than the case of `RecoveryTest` that it replaces, with the same waits and limit. | |
| The black box's `is_in_touch` | As strict. It only decides when a scenario goes on. | |
| The other stories of jobs, the other expected failures that now pass, and the remaining changes | As strict or stricter. | |

## Tests that had not been seen to fail

Each of these failed for the right reason once its fix was undone:

- `OversizedBatchTest`, `JournalTest`, `StuckShardsTest`, `PageResultsTest`, `AccountsTest`, `CallersTest`, and the large message in `TlsNetworkTest`.
- In `JobStoriesTest`, the job over two lanes, the rerun of the very tasks, and the listing of a busy lane. In `UsageTest`, the peer that is down.
- In Python, the job in two lanes, the busy lane, and NumPy's random numbers. Also the resent task that joins its job in other lanes, the follower of a conflict, and the named tuple. The wait for a job that a conflict left short hung, and was interrupted after 75 s.

Two fixes could still be undone in part with these tests passing: the bounds on descriptors, and the jobs that a block of results names. `FewDescriptorsTest` and `ResultBlockTest` close those gaps.

Later, a model that wrote none of them undid these fixes, a part at a time. Each test failed for the right reason.

| What was undone | What failed |
| --- | --- |
| In the make recipe: the Makefile's shell, the passing of flags, the target's variable, and its renaming | The three tests of make in `LocalPoolTest` |
| In Snakemake's profile: `--at-most-once`, the last wait for the lock, the token, the check for an interruption, and a lock for each output. The script also removed outputs again. | Each of the six tests of `SnakemakeProfileTest` |
| The check of subshells in command lists | Six cases of `JobSourcesTest`, with all of the piped loops |
| keeper-1, in the pool | `aRemovedLanesTaskIsNotRerunInANewLaneOfItsName` |
| keeper-4: the rule for shared URLs, and the check of identity in `keys` | `PeerNamesTest`, and a new test in `OperationsTest` |
| The early reply after a launch, and the clock's reading after it | Two of the tests of slow launches, and then all three |
| The loading of the GPU filter | `aTaskOpensOnlyItsOwnGpu` |
| The preference for a task that is told to end, and the note of a spell of slowing | The two tests of `CpuShareTest` for them |

Three of these tests covered a rule but not its use. `PeerNamesTest` passed when the listing no longer applied its rule. By reading, no test covered the command line's half of keeper-1, or that a run tells its `CpuShare` of a SIGTERM. `HttpEndpointTest`, `RerunTest` and `CpuWatchTest` were added, and each failed with that part undone. Two calls still have no test: the one by which `CpuWatch` notes a spell of slowing, and the one by which `job rerun` finds that a job is of today's lane.

## Leads

These come from reading, or were seen only a few times. None has a test, and later mends may have changed some.

Storage and membership:

- Any peer at a dead peer's old IP address answers its probe, which may put off the removal from 15 s to between 40 and 180 s.
- On a tmpfs with no inodes left, the status once advised `allot recover` though all peers ran.
- Nobody has tried torn sectors, a failed sync that drops its pages, or a power cut during the redo log's renewal on a real disk. A sync that only reports failure [was tried](bugs/failed-sync-of-the-reserve.md).
- By reading, a stale `steppingDown` flag could remove a busy voter, a backup that is tried out could silence live peers as a restore does, and a left-out folder that has moved may never be turned away.
- record-1 was not tried in full on five real peers or more, or with a damaged store.
- When peers stop one by one, a task may outlast the third peer's grace and still end within its own peer's. `Lull` also gives up after 6 s if one shard of a busy lane is silent.

Scheduling and charges:

- With four starved cores each, ten of 83 black-box scenarios failed, mostly as views were still changing after 60 s. All but `operator-recovers` were run again, and passed on more cores or quieter ones. In one starved run a task that ran 3.5 s was charged 1.6 s.
- On loaded cores, the scripts of first-look-1 and recheck-shares-3 [still miss](mixed-shapes.md#a-second-pass), the second by reading 107 to 110% of due. `drawn-mix --seed 4` has not been run on quiet cores.
- `drawn-mix --seed 4` once failed `charge_is_time_run`, with three tasks charged about 1 s too little, and `borrowers_keep_a_tenth`. The machine was heavily loaded, and there was no control.
- In a storm of 12 peers on starved cores, a task that measured 4.0 s was charged 5.9 s. That was before slow launches were left out of charges.
- A first cap that is set just after a split can be minted at the lost shard, and its lane then starts nothing. It happened to two lanes of eight, and `why` names the shard.
- A task of a paused lane once started 2.5 s after the pause was confirmed, with a peer killed in between.
- A capped lane that is removed and listed again is a new lane, so both run up to the cap while the old one has tasks.
- By the code, a lane that is made in a split may lie on lost shards.
- `AllotLaneOffItsShare` once lost its pending state for all lanes with no fault, on loaded cores.
- With no fault, `usage --since 2m` once gave a lane of brief commands -12.9% of its due.
- A flattened group and its old children each show a due, so the part of it that they received reads about half.
- `usage --since` drops a removed lane once its results have expired, and `--lane` then refuses its name.
- `RandomWorkloadTest`, `MissedSharesTest` and `BusyOwnersTest` can fail when a change reshuffles their draws.

Jobs and clients:

- A second Ctrl-C, while Snakemake waits for a lock, may leave a cut output as desk-1 did. After one Ctrl-C, the next Snakemake can exit with `IncompleteFilesException` and not wait.
- `job wait NAME` once said that there was no such job after it had expired, though its rerun still waited.
- By reading, desk-6 returns for a job of over 1,000 tasks if the retention is more than doubled.
- In a call, `functools.singledispatch` and a `cached_property` gave `cannot_travel`, and an enum's member lost its `__doc__`.
- By the code, a list of several requests with a follower before its job's second lane is refused at each resend.
- A list of commands refused `source f && echo $ID >&2` and `cd /tmp && echo hello`.
- Followers of a half-sent job wait on after its lane is removed.
- By the code, a late copy of a job's cancel could cancel a later rerun.
- A Snakefile with `workdir:` once could not find `job.sh`.
- `job logs` refuses a job over two lanes, which `job wait` takes as one.

Running commands:

- A GPU task runs unfenced if the device nodes are missing when it starts, and the indexes shift if a GPU drops out of the driver's list.
- At a load of 270 on 32 cores, `stalled-peer` had a charge 0.8 s over its command's life, against a limit of 0.5. `memory-leftovers` and `no-cpu-cgroup` also fail on loaded cores. All three passed on quiet ones.
- On an emulated machine with only cgroup v2, `aCeilingHoldsWhileThePeerIsStopped` finds 1.8 s of waiting where it asks for 2, and the test of many arguments on a long path runs out of time. The emulator's speed may explain both. The black box has not run there.
- Under cgroup v2 on newer kernels, a fork that the limit of all tasks refuses may be counted only in their parent group, so that the task is blamed. `LimitsTest` tries that case only under version 1.
- A killed peer's slots stay in the shared CPU group until it starts again, which shrinks its neighbours' part of a core.
- Each task that is excused for a disk that others filled sets its peer aside for up to a minute.
- Under Landlock, a `--hide` path that does not exist closes its folder to new files.
