# Bugs

Each file tells of one cause: who found it, how it showed, why, what was done, and which test shows it. The bugs that are still open are listed below, and users find them among the [known issues](../../docs/known-issues.md).

To find a bug, search this folder for its id. `K1` to `K92` number what was already known or suspected at 0.5.0, and `N1` to `N110` at 0.7.0. `Q1` to `Q100` do so for 0.9.0, and have [a table](../known-bugs-of-0.9.md). Ids such as `history-10` name a tester's part and the find's number in it, and those that begin with `recheck-` come from attempts to break the mends. Two testers each used `ledger-1` to `ledger-3`, and the later one's finds are about clocks and revisions. Later testers used some names again, so their ids say "of 0.9.0". All testers were models.

## Open, with a test

Each test asserts the right behaviour, and is marked as expected to fail.

| Id | What | Test |
| --- | --- | --- |
| Q1, in part | [A running attempt's output is lost with its disk.](../second-copies-of-output.md#what-is-left) | `test_stored_output.py` |
| phase-5, in part | [Steps inside steps hang a far larger farm.](steps-inside-steps-hang-a-large-farm.md) | `StepFarmTest` |
| steward-9 of 0.9.0, in part | [A cancel under a full cap gives no SIGTERM.](cancel-during-a-restart-gave-no-sigterm.md) | `KeptRunsStoriesTest` |
| warden-6, in part | [A killed peer's sweep blocks files.](restart-in-a-sweep-blocked-files.md) | `SweepFaultsTest` |
| leans-7 in part, leans-8 | [A non-blocking pipe cuts a job's output](node-js-cut-a-jobs-output.md), and [a job misses its own last line](a-job-missed-its-own-last-lines.md). | `OutputFilesTest` |
| Q6 | [A long write to an appended file is torn.](../trying-order-and-output-files.md) | `OutputFilesTest` |
| Q42 | [Plain `snakemake --cluster` waits for a lost job.](snakemake-waits-for-a-lost-job.md) | `test_tools.py` |
| rolls-1 and rolls-3, after 0.9.0 | [A team's typo halts a roll,](one-teams-typo-halted-a-roll.md) and [a mistyped id is called revoked](forgotten-worker-could-not-be-revoked.md). | `BadBuildStoriesTest`, `JoinTokenStoriesTest` |
| Q12, Q15 | [A task succeeds at a shutdown, or though a leftover failed.](../trying-the-last-losses.md) | `MachineEndTest`, `test_open_bugs.py` |
| Q11, and parts of day-3 and caller-14 | A Python call differs in [a library's state](../limits-that-were-bugs.md), [what a child finds above its folder](a-child-missed-the-programs-files.md), or [a table in a library's object](a-table-made-from-a-set-differed.md). | `test_silent_differences.py`, `test_surroundings.py` |
| Q22, Q62 | [Job ids outgrow 32 bits, and a starved task is overcharged.](../limits-that-were-bugs.md) | `UnkeptJobRulesStoriesTest`, `KernelLimitsTest` |
| caller-16 | [A task follows at most 1,000 jobs.](a-task-follows-at-most-100-jobs.md) | `UnkeptJobRulesStoriesTest` |
| caller-9 | [A lost value is not computed again.](a-follower-keeps-a-lost-value-from-coming-again.md) | `test_executor_faults.py` |
| Q51 | [A team that was alone keeps an idle pool.](../surges.md#what-no-scheduler-can-do) | `WaitingCommandsStoriesTest` |
| Q25 | [Pids repeat.](../limits-that-were-bugs.md) | `HostChangesTest` |
| Q64 | [A harmless counter is refused.](../refusing-filled-caches.md) | `test_changed_modules.py` |
| Q27, in part | [A stolen worker can name any host.](forgotten-worker-could-not-be-revoked.md) | `JoinTokenStoriesTest` |
| Q74, in part | Only a task's first machine can be seen. | `test_machines.py` |
| | An ended task that awaits the store counts toward its cap. | `FileStoriesTest` |
| | [A notify program that ends by `kill 0` is run again.](a-health-check-outlived-its-peer.md) | `NotifyProgramTest` |
| core-12 in part, N57 | [A job stays open.](late-opening-kept-a-job-open.md) | `LateOpeningStoriesTest`, `test_repeated_generators.py` |
| jobs-4, in part | [Followers with no job are named, and not rerun.](followers-were-left-out-in-silence.md) | `FalseSuccessStoriesTest` |
| N41, in part | [A job's id can be probed.](job-id-could-be-probed.md) | `OversightStoriesTest` |
| N42 in part, N55 | [A lane can pass its file quota, and cannot make room.](file-quota-is-rough.md) | `FileStoreTest` |
| N64, N66, N68, N70, N71, N74, N76 | [Shares are missed on some mixes,](shares-missed-on-some-mixes.md) and [some backlogs get under half their due](backlogs-under-half-their-due.md). | `MissedSharesTest`, `LostSharesStoriesTest` |
| fair-5 in part, K58 | [The first of many teams may finish no task.](small-lanes-kept-their-first-grab.md) | `MissedSharesTest`, `CrowdedPeersTest` |
| N67, in part | [GPU tasks and small ones keep each other out.](stranded-behind-gpu-tasks.md) | `UnfairStoriesTest` |
| N72 | [Busy owners delay other lanes](shares-missed-on-some-mixes.md), and pacing wastes starts. | `BusyOwnersTest`, `SharedStartsTest` |
| N46 | [Tasks wait for their own lane for ever.](tasks-wait-for-their-own-lane.md) | `NestedTasksStoriesTest` |
| N47, in part | [A death during a stop leaves too few seats.](three-old-seeds.md) | `ReplacedDiskStoriesTest` |
| | [A peer exits though its stop was called off.](waits-of-membership-that-stay.md) | `StopRequestStoriesTest` |
| N52, N53 | [Starved machines make many views, and go on taking tasks.](starved-machines.md) | `StarvedMachineStoriesTest` |
| N56 | [One absent shard holds up jobs, and `--no-suspend` tasks.](absent-shard-holds-up-jobs.md) | `JobHomeAwayStoriesTest`, `CapsInASplitStoriesTest` |
| N27 | [`missing` is stale.](leads-on-jobs.md) | `MisleadingReportsStoriesTest` |
| Q73, in part | [What was due is off around an outage.](usage-says-little-was-due-after-a-crash.md) | `MisleadingReportsStoriesTest` |
| N27 | [Demand counts parked jobs several times.](demand-counts-parked-jobs-twice.md) | `DemandStoriesTest` |
| K37 | [Each waiting lane costs CPU.](many-lanes-cost-each-start.md) | `WaitingLanesStoriesTest` |
| | [Placing a task takes too many messages.](fan-out-test-passed-by-luck.md) | `FanOutTest` |
| N32, in part | [Only variables that look like secrets are encrypted.](secrets-were-stored-in-clear.md) | `SecretsTest` |
| N40 | [A peer that is cut off takes old tokens for reads,](revocation-confirmed-beside-a-silent-peer.md) and [refused calls leave no entry](calls-left-no-audit-entry.md). | `OversightStoriesTest` |
| | [A forced shard's lost span has no start.](../waiting-for-resume.md) | `ResumeStoriesTest` |
| N48, in part | [A roll misses a build that dies after a minute.](roll-went-on-past-a-bad-build.md) | `BadBuildStoriesTest` |
| | [A task shuns a mended peer.](a-task-shunned-a-sound-peer.md) | `FailingPeerStoriesTest` |
| | [A second failure leaves history on two running disks.](../absent-peers.md) | `AbsentPeerTest` |
| | [A parked task is passed in a capped lane, and cannot be requeued. A job in a step ends with its peer.](../tasks-outlive-their-peer.md#what-is-open) | `AdoptionStoriesTest`, `KeptRunTest` |
| | [A task on several machines](../several-machines.md#what-is-left-open) is not parked or kept, retries where it failed, and holds up others while it gathers. | `GangStoriesTest` |
| | [A rerun of very many queues is slow to cancel.](a-cancel-went-through-every-parked-queue.md) | `StepSizeStoriesTest` |
| | `scancel JOB.STEP` is refused. | `test_steps.py` |
| lines-4 | [A child's throwaway file fails its call.](a-child-missed-the-programs-files.md) | `test_surroundings.py` |
| lines-5 | [A step keeps its turn against a higher priority.](lower-items-that-came-later-were-passed.md) | `LostOrderStoriesTest` |
| lines-7, lines-8 | [A line misses a cycle, and a group's rerun.](lines-miss-a-cycle-and-a-groups-rerun.md) | `SingletonStoriesTest` |
| keeper-9 | [A singleton and a rerun wait for each other after a restore.](singletons-of-different-lanes-overlapped.md) | `SingletonStoriesTest` |
| turns-14, in part | [A clean exit can fail an executor's job.](exit-failed-an-executors-job.md) | `test_executor_job.py` |

## Open, with no test

| Id | What | Why there is no test |
| --- | --- | --- |
| warden-8, in part | [A restart waits for the file store.](restart-waited-for-the-file-store.md) | The simulated runner keeps a brief run, and has no copies of output. `GangStoriesTest` has the wait for a task on several machines. |
| vault-6, in part | [An old client leaves the store shut.](old-clients-restore-left-the-store-shut.md) | It needs a client of 0.9.0. |
| | [Output with a gap](../gaps-in-output.md) is called nowhere. A task waits 45 s for machines that cannot reach each other. | The first is that word's meaning in `openapi.yaml`, which clients rely on. The second is the time for which a link must outlast a cut, and nothing tells the two cases apart sooner. |
| keys-6, in part | [Very large sets still evict each other.](large-sets-evicted-each-other.md) | It takes 8 million files. |
| | [Some steps still grow.](../steps-of-bounded-size.md#what-is-not-bounded) | The meter sees no work in memory, and the rest is known only by reading. |
| | [A peer that dies as it joins has a vote for 13 s.](a-dead-applicant-got-a-vote.md) | It is known only by reading. |
| guard-3, in part | [A large array takes minutes to rerun.](a-large-arrays-results-are-slow.md) | It is a matter of speed, and takes minutes to show. |
| keeper-1, in part | [A line of singletons can still be stuck after a restore.](singletons-of-different-lanes-overlapped.md) | Its cause is not found, and it showed only on real peers, in half of the runs. |
| Q23, in part | [A cancel that a proxy holds up, and that nobody repeats, ends newer work.](a-late-cancel-ended-newer-work.md) | The pool cannot tell it from a new one, so a test of it would forbid every plain cancel. |
| Seed 9301968, in part | [A peer that dies as it joins has a vote for 13 s.](a-dead-applicant-got-a-vote.md) | The pool cannot tell it from a member that has died, and plain tests require the wait for such a disk. |
| Q17 | [A refused fork is missed.](../limits-that-were-bugs.md) | It needs a host with only cgroup v2 and a closed kernel log. |
| N62 | [Layers with `urls` are refused](two-valid-images-do-not-run.md), and [loose data files do not travel](calls-lost-the-context-and-arguments.md). | Both are on purpose, as either fix would open a hole. |
| Q5, Q43 | A job from before level 7 can lack its list of files, or wait for one that waits for it. | No running code can write such rows. |
| levels-3, in part | [A keyless job that 0.7.0 has imported stays incomplete.](old-keyless-job-stays-incomplete.md) | That import dropped what a fix would need. |
| steward-2, in part | [An item from before the upgrade's finish lacks its zeros.](padded-items-lose-their-zeros.md) | Followers that were written for 0.7.0 need the opposite. |
| N29 | A single task of 0.5.0 is added again if it is resent. | It was not reproduced. |
| | [submitit can raise after a requeue.](leads-in-the-clients.md) | It gives no wrong value, and nobody has checked that it differs under Slurm. |
| fair-5, in part | [A small lane among many teams was 15% over.](small-lanes-kept-their-first-grab.md) | It was seen in one seed, which the judge passes, and was not traced. |
| N69, N86, N87 | On starved cores, [shares](shares-missed-on-some-mixes.md) and waits are off, and [checks of real peers fail](checks-starved-each-other.md). | They depend on the load of real cores. |
| N7, N49, N51, N59 | [Waits and risks of membership](waits-of-membership-that-stay.md) | Most have no safe fix. |
| N30, N33, N35 to N39 | Workers hold the pool key, and isolation has [limits](limits-of-isolation.md). | The manual states them, and lifting them takes new features. |
| N9, N83, N103 | [Limits of copies and of returning allowance](waits-of-membership-that-stay.md) | That entry has the reasons. |
| | A stolen worker can load the stable peers, and draw its lane's tasks. | No option states a bound that a test could hold it to. |
| | What waits for an upgrade's finish, and the limits of jobs that 0.6.0 stored | The first is mended at level 8, and level 7 must go on as 0.9.0 does. The second needs that release's own programs. |
| | A surge's first comers leave an idle pool unfilled for seconds. | It is [the price of their shares](../surges.md), and plain stories require the hold. |
| | A slot idles after a command, a keyless job stays `incomplete`, and a folder of backups only grows. | They are on purpose. `MachineEndTest` requires the first. |
| | Snakemake hears late of an array. | It needs Snakemake 9, which the trials do not install. |
| | Ranks under Landlock alone, `noexec` on every folder, and a container's unknown entry point | Each needs a host that is set up so. |
| Q41 | [SIGTERM while the JVM starts](../trying-the-operators-last-bugs.md) | None of our code runs yet. |
| | Missed targets of speed | They are measured by the benchmarks that the known issues name. |

The leads of [the first testers](../testing-after-0.7.md), of [the next](../testing-after-0.7-again.md), of [the third](../testing-after-0.7-a-third-time.md) and of [the last](../testing-before-0.8.md) are not among these.

## Known from before 0.7.0, with no test

These have no expected failure, for the reason given. None was mended unless a file here names it.

| Id | What | Why there is no test |
| --- | --- | --- |
| K3 | A replica that is far behind is emptied before it is copied. | By argument it breaks no promise. Footprints are kept from the last whole set on, so a copy is emptied only if that set did without it, or a later copy is whole besides. Three other disks then have its rows, unless they are lost. |
| K9 | Three black-box scenarios were 0.1 to 0.2 s off. | It is unconfirmed, and needs 13 quiet cores. |
| K11 | A task can lose its user name for 2 to 7 ms at a `useradd`. | It is a race that needs `nss-systemd`. |
| K16 | `usage --by job` can be low for a job that was once among the smallest of over 100. | It is a stated limit of bounded storage. [The rest of K16](small-faults-in-reports.md) did not reproduce. |
| K17, K18 | Alerts, blame and the judge of shares have blind spots. | They are gaps in checks, and give no wrong result themselves. |
| K19 | A jar that is replaced by hand may run its old classes. | The JDK does that, and the manual says what to delete. |
| K20, K67 | A shard that has lost three replicas waits, and so does its allowance. | The promise is for two. Going on could lose accepted tasks. |
| K22, K23, K30, K32 | At 4,000 peers, a large crash, take-back or spreading split stalls others for seconds, and slow peers take turns being sidelined. | They were seen at that size, and the stalls were not traced. |
| K27, K28 | A store cannot free a disk with less room than one compaction needs, and running tasks freeze once the reserve fills. | They are [limits of a full disk](../full-disk.md). Neither loses anything, and the status says to free some space. The second is reckoned, not measured. |
| K29 | An internal error in applying a view ends the peer. | It is meant to, as half-changed votes or copies could give a wrong answer. A proposer tries each decree first, and no input is known to cause one. |
| K33, K66 | Starved peers or cores delay clients and failover by seconds. | They depend on the load of real cores. |
| K45, K46 | A lane can share a user number with a forgotten lane or another pool's, by a chance of 1 in 22 million, or of 1 in 30,000 in a container. | [No rule can be sure](restore-reuses-lane-identities.md) without memory or agreement. |
| K40, K42, K43, K47, K50 | Isolation is weaker under an ordinary user and under Landlock. Secrets with innocent names are shown. Two credentials give much. | They are [limits](limits-of-isolation.md), which the manual states. |
| K62 | Short windows are off. | See [shares](shares-missed-on-some-mixes.md). |
| disks-4, record-4, recheck-core-1, recheck-core-3, recheck-store-3 | Two running members of four voters wait for a third voter's disk, or for `allot recover`. | [Going on could make two pools](half-of-four-made-two-pools.md), so ordinary tests require the wait and its remedy. The finds' own scripts fail. |
| K64 | A slowed borrower held a lock for 31 to 34 s, against 30. | It happens in some runs on 13 quiet cores, and the cause is unconfirmed. |
| K68 | A crashed peer was ready only after 34 to 130 s. | That was on an emulated machine, and is unconfirmed on a real one. |
| K75, K78 to K80 | Some checks have had no clean run. | They are gaps in testing. |
| K81 to K92 | A command can run twice, three lost disks can lose tasks, and the like. | They are limits by nature, which the manual states. |

These were seen while other bugs were mended, mostly by reading. They have no test.

- A peer of 0.5.0 that never voted has one state file. If that is damaged at the upgrade, its store is [taken for another pool's](store-of-another-pool.md) and must be moved away by hand. Nothing tells the two apart, so `ForeignStoreStoriesTest` asks only that it says so and loses nothing.
- A dead peer keeps its vote until it is removed, 13 s later, even if a new peer has joined meanwhile. So four deaths within that time can stop a pool that never had fewer than four running. That is more than the two failures that five peers promise, and a suspect must keep its vote while it may still be restored.
- A running task misses a later mount on a host with private mounts. That is what private means, and the manual says so.
- Only a tmpfs's `nr_inodes` bounds the empty files that a lane leaves there, since the kernel counts their memory with its caches. The manual says to set it.

K70 to K73, K76 and K77 are [tests that were made easier](../eased-tests.md).
