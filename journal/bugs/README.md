# Bugs

Each file tells of one cause: who found it, how it showed, why, what was done, and which test shows it. The bugs that are still open are listed below, and users find them among the [known issues](../../docs/known-issues.md).

To find a bug, search this folder for its id. `K1` to `K92` number what was already known or suspected at 0.5.0, and `N1` to `N110` at 0.7.0. Ids such as `history-10` name a tester's part and the find's number in it, and those that begin with `recheck-` come from attempts to break the mends. All testers were models.

## Open, with a test

Each test asserts the right behaviour, and is marked as expected to fail.

| Id | What | Test |
| --- | --- | --- |
| N4 | [An old backup's files are deleted.](backup-outlives-its-inputs.md) | `JobOutputsTest` |
| files-2, in part | [A follower loses its files in a long outage.](waiting-taker-loses-its-files.md) | `JobOutputsTest` |
| N2, N50 | [Old folders that are put back are overruled, or wait.](waits-of-membership-that-stay.md) | `ReplacedDiskStoriesTest` |
| N5, K2 | Long output is on one disk. | `test_open_bugs.py` |
| N6 | [A stale attempt appends to a later one's file.](slurm-output-had-no-fence.md) | `StaleAttemptTest` |
| N19, K7 | [A suspension cuts a call short.](suspension-cuts-calls-short.md) | `KernelLimitsTest` |
| N20 | [A task takes a step after a limit.](next-step-after-memory-kill.md) | `KernelLimitsTest` |
| N26 | [Charges are too high on crowded cores.](charges-on-crowded-cores.md) | `KernelLimitsTest` |
| N13 | [An identical task fills another's gap.](identical-task-fills-anothers-gap.md) | `LateOpeningStoriesTest` |
| N15 | [A follower does not wait again after a restore.](attempts-after-going-back.md) | `LostWritesStoriesTest` |
| N21 | Each lane of a job resolves a tag for itself. | `test_open_bugs.py` |
| N25 | `jq {}`, a stored script with no index and a failed leftover all pass. | `test_open_bugs.py` |
| N17 | [A call lacks some changes to modules](calls-lost-the-context-and-arguments.md), and [a NaN's identity](globals-changed-on-the-way.md). | `test_travelling_globals.py` |
| field-4 | [An element's id is no use as a seed.](element-ids-are-too-large.md) | `test_habits.py` |
| N24 | [`--exclusive` and `sinfo` differ from Slurm.](a-steps-children-ran-on.md) | `ExclusiveTaskStoriesTest`, `test_habits.py` |
| N32 | [Variables are stored unencrypted.](sbatch-passed-the-wrong-variables.md) | `test_choices.py` |
| N41 | [The audit log has gaps.](limits-of-isolation.md) | `OversightStoriesTest` |
| N42 | One lane's images evict another's. | `SharedImageCacheTest` |
| N63, N64, N71 | [Shares are missed on some mixes.](shares-missed-on-some-mixes.md) | `MissedSharesTest` |
| N65, shares-4 | Sleeping commands are not held back. | `WaitingCommandsStoriesTest` |
| N67 | GPU tasks and small ones keep each other out, and GPUs are repaid late. | `UnfairStoriesTest`, `GpuRepaymentStoriesTest` |
| N72 | Busy owners delay other lanes, and pacing wastes starts. | `BusyOwnersTest`, `SharedStartsTest` |
| N73 | Linux leaves a lane short of CPU. | `SpeedTest` |
| levels-3, levels-4 | A job of 0.6.0 [stays incomplete](old-keyless-job-stays-incomplete.md), or [gives tasks no id](old-jobs-tasks-have-no-job-id.md). | `OldJobStoriesTest` |
| backup-5, in part | [Old followers are not rerun.](old-followers-are-not-rerun.md) | `OldFollowerStoriesTest` |
| N46 | Tasks wait for their own lane for ever. | `NestedTasksStoriesTest` |
| N48 | [A roll halts for a vanished worker](roll-went-on-past-a-bad-build.md), and misses some bad builds. | `BadBuildStoriesTest`, for the first |
| N56 | One absent shard holds up jobs, and `--no-suspend` tasks. | `JobHomeAwayStoriesTest`, `CapsInASplitStoriesTest` |
| contracts-12, in part | [A layer of `pzstd` fails.](whiteout-followed-a-link.md) | `ImageTest` |
| N27 | `missing` is stale, and a refill inflates `spent`. | `MisleadingReportsStoriesTest` |
| N27 | [Demand counts parked jobs several times.](demand-counts-parked-jobs-twice.md) | `DemandStoriesTest` |
| K37 | Each waiting lane costs CPU. | `WaitingLanesStoriesTest` |
| | [Placing a task takes too many messages.](fan-out-test-passed-by-luck.md) | `FanOutTest` |

## Open, with no test

| Id | What | Why there is no test |
| --- | --- | --- |
| recheck-files-1, recheck-files-2, recheck-files-5 | [Files' times broke resends, old clients and large folders.](times-of-files-break-the-upgrade.md) | They were found too late to write one. |
| recheck-files-3 | [Followers wait in their slots.](followers-wait-in-their-slots.md) | The same |
| field-9, field-11, N62 | [Some valid images do not run](two-valid-images-do-not-run.md), nor do layers with `urls`. Loose data files do not travel. | There was no time. |
| levels-6 | [An upgrade on full disks stalls.](import-on-full-disks-stalls.md) | It needs a very large pool of 0.6.0, and real CPU time. |
| N8, N15, N40 | [A restore forgets](record-kept-what-shards-forgot.md) cancels, revocations and requests, and repeats attempts' numbers. | Nothing that survives knows of the first three. There was no time for the last. |
| N40 | [A peer that is cut off takes old tokens for nine calls.](revocation-confirmed-beside-a-silent-peer.md) | No fix can lift it, and a revocation names such peers. |
| N22, N23, N57, core-12 in part | Followers [start early](link-to-a-rerun-vanished.md), and [jobs stay open](late-opening-kept-a-job-open.md). [Late changes](late-cancel-ended-a-rerun.md) have a window of 2 s. | There was no time. |
| N29 | A single task of 0.5.0 is added again if it is resent. Slurm's [fence](attempts-after-going-back.md) may fail a restored attempt. | Neither was reproduced. |
| N28 | `submit` can take new tasks for old. | There was no time. |
| N42, N55 | Idle interpreters are free, a quota can be passed for a minute, a full lane cannot delete, and ended tasks keep GPUs. | There was no time. |
| | A job avoids a peer for ten minutes after one failure (`FailingPeers.avoids`). | There was no time. |
| N66, N68, N70, N74 to N76 | Shares are missed in single workloads or seeds. | They were not rerun after the scheduler's mends, which shift every seed. |
| N69, N52, N53, N86, N87 | On starved cores, shares and waits are off, peers are taken for silent, and checks of real peers fail. [`main-job` swings.](main-job-shares-swing.md) | They depend on the load of real cores. |
| N7, N47, N49, N51, N59 | [Waits and risks of membership](waits-of-membership-that-stay.md) | Most have no safe fix. The seeds of N47 were not replayed. |
| N30, N33, N35 to N39 | Workers hold the pool key, and isolation has [limits](limits-of-isolation.md). | The manual states them, and lifting them takes new features. |
| N9, N10, N78 to N81, N83, N84 | Suspicions about copies and levels, and places where the manual's times or wording promise too much | They were not gone through again. |

[The testers' leads](../testing-after-0.7.md) are not among these. [The mend of fair-5](small-lanes-kept-their-first-grab.md) is only partly confirmed on real peers. On one fresh seed, the worst lane was 4.6% off by the workers' records, and 19% by the find's own measure, which overstates slowed lanes.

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
- A follower that another program sends does not wait for [an `Executor`'s unsent calls](gaps-in-sending-jobs.md). The pool cannot know of them.
- A running task misses a later mount on a host with private mounts. That is what private means, and the manual says so.
- A killed peer loses what its running tasks printed, if that is under 4 KiB, and reading it then fails. It is the stated price of [writing no file](../whole-output.md) for little output.
- Only a tmpfs's `nr_inodes` bounds the empty files that a lane leaves there, since the kernel counts their memory with its caches. The manual says to set it.

K70 to K73, K76 and K77 are [tests that were made easier](../eased-tests.md).
