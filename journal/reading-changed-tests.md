# Reading the changed tests

A failing test is never eased, and a wrong one is replaced by one as strict. A model that wrote none of them read the tests, checkers and CI scripts that lost or changed lines from 6ec30c84 to 4a2b6185. A verdict is by reading, unless it names a run. [Earlier verdicts](testing-after-0.7.md) cover some others. No bug of the product was found.

## The swarm

| Change | Verdict |
| --- | --- |
| `RunCheck` (10ff663a) | Sound, but it does not guard the task wait. With peers that took every wait for over at once, seeds 1 to 600 passed, probably as an exit excuses any repeat. So did all the stories that set a wait. The new `RestartStoriesTest.tasksThatEndWithinTheWaitRunOnce` fails then. |
| `ViewCheck` (10ff663a) | Sound. Only a stopping suspect may lose its vote, and only if the voters do not shrink. |
| `Operator` (10ff663a) | Stricter. It reads the machines' own folders. |
| `CommitCheck` (de28d9e2) | Justified. The manual promises that `lost`, and `ResultCheck` still allows it only for at-most-once tasks. |
| Seed 667 in `SwarmTest` | It no longer reaches its case, as it passed with that excuse taken out. Other seeds that once failed may have drifted too. `StopRequestStoriesTest` has the case. |
| `PlantedBug` | As strict. No bug or promise was dropped, and six bugs are new. |
| `PlantedBugTest`, `RepairEnding` (55370215) | As strict. A search of fewer seeds can only fail more often, and the endings keep their chances. |
| `PlannedStops`, `Trial` (2a7ba493) | More faults, with the same deadlines |
| `LateRepeats` (578419b5) | Narrower, as it now avoids lanes with a limit of waiting tasks. That is fair, since its own held tasks could fill them for good. |
| `SimulatedStore`, `SimulatedRunner`, and the other checkers | Renames and new faults |

## Stories and other tests

| Change | Verdict |
| --- | --- |
| `FanOutTest` | Weaker. CI allows 2.2 messages, where it allowed 1.5. The old limit [held by luck](bugs/fan-out-test-passed-by-luck.md), and stays as an expected failure on five seeds. It was left so. |
| `TaskUsersTest` | As strict, for a named account's new home. A lane's account is still checked for its scratch folder. |
| `test_connections.py` | As strict. The patch had stopped working. |
| The stories Lane, Quarantine, Hold, AuditLog and BrokenRequest | Only names and arguments changed. |
| The stories of backups | As strict. A repeated restore must change nothing, and another backup is still refused. |
| The stories of `after`, and two tests of the command line | As strict. The job's id stands where its lane's name did. |
| The stories of upgrades | As strict. They still begin at level 5. |
| The stories of siblings | Stricter. Another team's job is not even found. |
| The stories of forced shards, and `JobModelTest` | Stricter. A job keeps its id, and reruns in doubt have no excuse. |
| The stories of reruns (980d1b3e) | A little weaker, as a refusal was checked only by its text. Its code is checked again, and is now `conflict`. |
| `ShardSnapshotTest` | Weaker alone, as a stand-in makes its snapshot. A new case in `RocksStoreTest` covers the real one. |
| `SchedulerTest` | As strict. Its formula follows the changed rule, so it is no evidence for that rule. |
| `PackingTest`, `FileStoreTest`, `JobOutputsTest` | The two earlier weak spots are mended. What remains of files-2 and N4 has expected failures. |
| `StaleAttemptTest`, `SharedImageCacheTest`, and the trial of MPI | Harder cases than before |
| The test of N21 | Its case changed with the mend. That is fair, as two commands to two lanes make two jobs. |
| Python's tests of what a script sets in a module | As strict. A local pool must print the same. |
| The page's tests of screens-3 to screens-9 | As strict. That of screens-4 went, as the peer was mended, and a story covers it. |
| The page's test of a mistyped id | As strict. It counts the problems at once. |
| `.ci/check-slurm`, the black box, and new `sweep` tags | As strict. Every class of trials is named, and CI runs the tagged tests. |

## Adapted scripts

| Script | Verdict |
| --- | --- |
| backup-2, 4, 6, 10 and 12 | As strict. They follow the new order of shards, and fail if their trigger is not reached. |
| files-13 | As strict. It stays at level 5, where the job still expires. |
| levels-4 | Narrower, as it first finishes the upgrade. The original's case is still open, and has an expected failure. |

## Changes before 0.7.0

| Id | Verdict |
| --- | --- |
| N89 | Closed by 29fed383. `Trial` requires that restarts end in a healed pool, though it may cancel them itself. |
| N90, f83fef5d | Justified. A copy from before a wipe has another disk id, and the ordinary drain already discarded it. |
| N90, 8d0632b5 | Justified. The client waited to release a job that had filled its own lane. It is a little weaker, as `HoldCheck` judges such a job only until its first release. |
| N90, 56034812 and b6e8057c | Justified. Only a worker outside the pool with no address that leads in is restarted. A task with no id had crashed the checker. |
| N91 | Still weaker than the old judge for late trickles. Only [its entry](checking-the-judge.md) was read, and nothing was changed. |
| N92 | `drawn-mix` is bounded again. `SharedStartsTest` keeps its 5%, against the weights. The ten-minute runs were not repeated. |
| N93 | The narrowed rule now has `InsideWatchTest`, of which three cases fail without the bound of a second. `shard-lost` gained a check of whole jobs, so it is as strict. |
| N94 | Acceptable, by [the recorded comparison](trying-slurm.md) with Slurm. Parsl's longer timeout is an easing. Its cause is still unproved, and that trial would miss a slow `sbatch`. |
| N95 | Four dropped stories are back, in `RerunStoriesTest` and `JobImportStoriesTest`, and pass. The two of gained lanes fail without the product's check. That of a rerun which gains a lane stays out, as a rerun now takes no other task. The original promises-4 only printed the code of `job wait --lane a`, so nothing was lost there. |

## Not read

- Tests that are wholly new, and `format-5.json`
- The adapted promises-4, and the job rewrite's other replaced tests
- Single commits since 35e6108f, which were mostly read as a sum

No adapted script, planted bug, Python test, browser test or Slurm trial was run.

## A later reading, up to 043a1f7f

Another model, which wrote none of these changes, went on from 4a2b6185. It ran no adapted script or browser test.

| Change | Verdict |
| --- | --- |
| 746064a1, by the first reader | Stricter. `InsideWatch` is given the same owner and term as before. A refusal's code is checked again, and the rest is new. |
| `aLateEndOfAPartLeavesALaterTryOpen` | Narrower, but justified. Its dropped case contradicted the released manual, by which closing `X/n` closes every open `X/...`. A new story asks for that. So a first end that is delayed [still closes a later try](bugs/late-request-changed-what-was-declared.md). |
| `aLineWhoseFailureMakeIgnoresKeepsItsTarget` | It gained a killed last line, but lost the killed line that another follows. It now has both. |
| The story of a busy shard's backup | Justified, as by its author's run the old code passed it. The unit test in its place changes 100 MiB, but asks only that a page still comes. Other cases check a snapshot's rows. |
| `MissedSharesTest` | As strict. Seed 61 keeps its check. The trickle's expected failure gained a seed and lost none. |
| The page's test of a phone | As strict. The same styles apply at 320 pixels as at 390, with less room. |
| `test_a_dead_peer_loses_no_running_call_and_no_large_outcome` | Its assertions and limits are the same, on a lighter load. Calls that sleep for ten minutes could hold every slot, so cancelling them is fair. That this caused its one timeout is unproved. |
| The expected failure of N17 | Fair. It asks for a local pool's answer in a case that is still open. |
| `StaleAttemptTest`, `test_executor_faults.py` | Only imports were lost or changed. |
| The adapted levels-6 | Its check is the same, but it passes without the mend too, in 61 s of the 90 allowed. Its pass proves nothing, so the evidence is its time of 1 s, and the story. |
| fair-5 with teams that come one by one | A further case, with the same 5% over ten minutes. It judges by the workers' records and ignores `--control`, so it cannot stand for the original. |
| `SiblingStoriesTest`, `OversightStoriesTest` (8fc02d43) | Justified, as [the mend was undone](bugs/job-id-could-be-probed.md). The read must still be refused, and the check for 404 stays as an expected failure. This replaces the verdict on siblings above. |

## A third reading, from 91a3c143

A third model, which wrote none of these changes, read every removed or changed line of the tests, checkers, swarms and CI scripts, and every change to the manual. Its verdicts are by reading.

| Change | Verdict |
| --- | --- |
| The expected failure of a refill's spending (N27) | **Weaker, but justified.** It asked that nothing be spent, and now asks that all that is spent be named as written off. The old demand [contradicts the black box](bugs/refill-books-its-loss-as-spent.md). So `spent_ms` is explained, and is as high as before. |
| `test_a_stored_script_does_not_succeed_without_its_index` (N25) | **Weaker.** Its script no longer asks whether the variable is set. The old one still succeeds, with a warning. That is defensible, as a script that asks may have a default. |
| `anAttemptsNumberIsNotGivenAgain` | **Narrower.** It checks the new `ALLOT_FENCE`, for two kinds of loss. The number that it used to check still repeats, as the manual said and says. |
| `sendingATouchedFileAgainMendsALostSet` | **Narrower, but justified.** The lost times cannot come back. It calls the mend itself, so only `test_files.py` shows that a resend does. |
| `aSweeperThatLosesItsDiskDuringAnOutageLosesNoPins` | Justified, as its one disk left nothing to pass with. It now shows that a second peer holds the pins, and wipes no disk. |
| The expected failures of N15, N21, N42 and files-2 | They pass, but each bug stays in part, and for a while had no test. Each now has a new expected failure. |
| `Pipelines`, `Teams`, `PlantedBugTest` | Stricter. The swarm must again catch every planted bug. Up to a fifth of the followers now come after their job's end, so slightly fewer race with it. |
| `ViewCheck`, `BackupStoriesTest` | Only additions for the swarm of restores |
| `aTaskThatGrowsIsPausedForAtMostAMinute` | As strict. Its six seeds came to pass with no mend, and it gained one that fails. |
| `aPeerThatIsSuspectedForAMomentMovesNoLanesShare` | Stricter. It keeps seed 2 and gains six. Seed 7 is a new expected failure. |
| `aRefusedRefillLeavesNoShardThatServesWaitingForIt` | As strict. It allows exactly the two entries of forced shards, and neither may be pending. |
| `aReleaseThatNamesItsRevisionUndoesNoLaterHold` | As strict. It ignores only the times of the read. |
| The four tests that moved to `BackupFilesTest` | As strict. The outage has four cases, and the quota is filled by a real object. |
| `aStoreThatIsTooFullToServeHearsOfABackup` | It went with its mechanism. `aFullStoreKeepsABackupsFilesUntilTheNextBackup` checks the outcome itself. |
| `OversightStoriesTest` | Stricter. Each asks for exactly one named entry. |
| `test_a_jvm_that_prints_does_not_stop_a_step` | As strict. It also sets the variable that now makes our JVM print. |
| `OutputFilesTest` | As strict. It allows exactly the two new marks, by name, and they must be empty. |
| `test_a_dead_peer_loses_no_running_call_and_no_large_outcome` (54b519e0) | As strict. It deletes the new copy in the file store, so the outcome must still be made again, with the same checks. |
| `soIsOneOfALowerPriority` | It became an expected failure, with one of its five cases, as [its mend was undone](bugs/gpu-task-behind-plain-backlog.md). |
| `aJobThatWasKeyedByLineIsResumedSo` | As strict. Its first task now has no position, as 0.7.0's command dropped that. |
| `briefTasksUseACapWhileAWideOneWaitsForALongOneToEnd` | It became an expected failure, as [its mend was undone](bugs/backfill-starved-a-wide-task.md). Its check is the same. |
| `TaskSpecTest` | **It excuses one more field**, `spareIds`, from being kept with its task. That omission is the cause of recheck-fronts-1. |
| `ChangeTest`, `StandInPoolTest`, `test_resending.py`, `test_backup.py` | As strict. Their stand-ins answer more like a pool. |
| `test_output_outlasts_its_peer` | It moved to `test_stored_output.py`. |
| The other changed tests | Only arguments changed, or a mark of expected failure went. |
| The adapted levels-6 | Stricter. With 115,000 jobs in place of 60,000, it fails on 0.7.0 again, by its author's run. Nobody has yet seen it hold on the mended code. |

These sentences of the manual promise less than they did at 91a3c143:

| Page | What it now says | Verdict |
| --- | --- | --- |
| Scheduling | A borrower keeps its tenth only if its lane's share pays for that after the tasks that cannot be slowed. | **Less than 0.7.0 promised.** The share used to pay twice, at other lanes' cost. The changelog has it. |
| Scheduling | Another lane may take the room that a wide task has reserved, and one task of its own lane may use its room under a cap. | Less on paper. The first was already so, and is now rarer. |
| Files | The store keeps a backup's files only from level 6. | **Less.** A pool whose upgrade is unfinished keeps them for a day, as 0.7.0 did. |
| Files | A full store does not expire what a backup keeps, and only a new backup gives those files up. | Less room, and safer |
| Files | A lane can pass its quota by files that arrive through several peers at once. | No less. It could before, by a minute's writes. |
| Operations, Recovery | Secrets in backups and stored tasks open only with the pool key of their time. | **Less than 0.7.0 promised**, as the price of encrypting them. It has an upgrade step. |
| Jobs | Two JSON lines with no key cannot be the same item. | A new refusal, with an upgrade step |
| Python functions | A change stays behind if the call's own code writes to that name. Only an object of the program's own modules is the module's own in a call. | **Less in those cases**, and more in most. 0.7.0 sent no such change. |
| Recovery | Followers of a job that was extended after its end may not wait again. | Less on this page. It was a known issue, and stays one. |
| Recovery | A refound ends waiting at-most-once tasks as `lost`. | Stricter about running at most once |
| Operations | A roll passes over one worker that stays away. | **Less.** A build that kills machines takes one more. |
| Operations | The entries of backups, drains, signals and requeues can be lost. | No less, as they had none |

## A fourth reading, from 5e5d9978

A fourth model, which wrote none of these changes, read each commit's changed tests and manual as it landed. A verdict is by reading, unless it names a run.

| Change | Verdict |
| --- | --- |
| `ShortRetention` (5e5d9978) | As strict. It skips exactly the machines for which `Machine` would have thrown, and draws nothing, so every run that passed is the same run. Results are still held to an outage of the full length. If early peers could serve, that check would fail sooner, and not later. In a replay of seed 3412, one peer of six came back early, found no member, and the seed passed. |
| `.ci/run` (4c9ebca0) | As strict. The same checks run with the same limits, and any failure still fails it. They now take turns, so they meet less load by accident. |
| The expected failure of recheck-back-8 | Stricter. It lets no further 4 s pass, asks for the exact stages, and has a stable peer too. |
| The expected failure of recheck-back-7 | Justified. It gave two dates to a pure function. The story in its place refounds a simulated pool four times, with each clock wrong in turn. |
| `aJobIsOpenedWithAFollowerThatComesBeforeIt`, in both clients | As strict. Its mechanism was undone. The new tests ask for the exact order of sending, and `test_open_bugs.py` for the outcome on real peers. |
| `test_followers_do_not_keep_their_own_job_out_of_its_lane` | Stricter in its outcome, as a refusal no longer passes and every task must be stored. Its patience grew from 2 s to the default, which the lane needs to drain. |
| `FileStoreTest`, `StoreCase` (492a0d05) | Only an argument and a new switch |
| `TaskSpecTest`, `StutteringPeersStoriesTest` | Stricter. The excuse of `spareIds` is gone, and seeds 7 and 29 join the ordinary case with its limits. |
| `aPeerThatIsCutOffTakesATokenOnlyToSayHowItIs` | Stricter about a revoked token, and less available. A team's token must be refused three more calls, which the admin's must still get. The changelog has the cost. |
| Five tests of `test_like_a_local_pool.py` | **Weaker, as their mends were undone.** They are expected failures with the same checks. The mends gave [wrong values to programs that 0.7.0 ran rightly](bugs/calls-parted-from-their-imports.md#sending-only-assignments), which nine new tests guard. The known issues have what is open again. |
| `test_a_call_has_what_the_script_set...` | **Narrower.** An assignment stands for its `append`, which is a new expected failure. |
| Two scripts that now call `logging.disable()` | As strict about values. Another test asks for the warning. |
| Python functions, in the manual | **Less than at 5e5d9978**, by that undoing, and no less than 0.7.0 promised |
| Scheduling, in the manual | More than at 5e5d9978. It is still less than 0.7.0 promised once a lane is 16 s ahead, where [no rule keeps both promises](bugs/floors-beside-tasks-that-cannot-be-slowed.md). |
| The test of N25's stored script (66f226b7) | Stricter. The script that the third reading found eased is back, as an expected failure. |
| `LateJobChangeStoriesTest` (ae0b0c02) | As strict. Only a shared step moved. |
| `SimulatedPool.restartLater` (9e7221cb) | As strict. A restart that was pending no longer fires after a start by hand and a later stop, as under systemd. No check, limit or fault changed, and a peer that was stopped again now stays down until the swarm starts it. |
| `aJobThatWasKeyedByLineIsResumedSo` (f2c4ec80) | As strict. It stores its first task as 0.7.0 did, which the command line no longer does. |
| `SimulatedRunner` (17784f34) | It only reports a delay that is zero in other tests. |
| Three more tests of what a call gets from modules (c292f0cc) | **Weaker, as the rest of that mend was undone.** They are expected failures with the same checks, and the `append` is back in its test. |
| `test_a_module_keeps...`, `test_an_argument_is_a_copy...` | **Narrower.** Each lost the half that needed an assignment to travel. Expected failures have those halves. |
| Python functions, in the manual (c292f0cc) | **Less again**, and what 0.7.0 promised: a call lacks the script's changes to modules. |
| The order of item-by-item followers, in both clients | As strict. They ask for another exact order, as the first stalled a lane (last-calls-5). |
| `aShellWithJobControlNeverTakesAFreezeForItsChildsStop` (6872417b) | **Eased in its conditions.** Its shells now run at nice 0, so other load cannot starve them for the 1 s that a peer waits. Its check is the same, and by its author's run it still fails without the mend. The starved case is a known issue with no test. |
| `test_nor_does_one_whose_first_request_had_a_task_of_the_job` | **Narrower.** It failed once in five runs, and now uses one URL, so two tries cannot race. The product was mended too, and a new test has the retry. |
| `TaskInputsTest`, and the test of a stored script | Stricter. Each gained a case. |

## A fifth reading, for 0.9.0

A fifth model, which wrote none of these changes, read the tests and checkers that changed since 2e6dcc035, the changes just before it that had no second reader, and the 15 such files that have lost the most lines since 0.8.0. A verdict is by reading, unless it names a run. Wholly new tests and checks were not judged.

| Change | Verdict |
| --- | --- |
| A gang's eviction in `RunCheck` and `ResultCheck` (e8acef2f1) | As strict, and the old check was wrong. Only a member that was stopped before the first ended excuses a repeat, and only of a preemptible task whose result counts it. Such an attempt may now give no result either. |
| The swarm's own turn in CI (edcfa0f7b) | The same on 32 cores: seeds 1 to 2,000, and the same seeds for several machines. A run of CI showed two tests of `SwarmTest` in that turn, and the other three in `simulator`. A larger machine now runs no more seeds. |
| `lost_after: 0` in two Slurm trials (2e6dcc035) | As strict. They need a lost task, and the manual now promises that a task of five seconds is kept. |
| Other tests that kill a peer | None in CI needs the setting. They leave the peer down, use a task on several machines, or accept a kept task. The trials of tools and of Nextflow, which run only with `--all`, lacked it. Without it `test_outage` failed in a run, as two jobs were kept and slept on. With it, that and `test_dead_peer` passed. Nextflow was not run. |
| `FREE_A_PARKED_ITEMS_TURN` (f4b6c1eba) | **Weaker, and left so.** The story guards this mistake, but nothing shows that the swarm would find its like. [The same move was once undone](bugs/swarm-misses-a-planted-bug.md). The mend is to draw limited jobs under silences, which would have drawn CI's seeds anew just before a release. |
| `BusyLoopTest` | As strict. The product's longest slice went to 4 ms, and the test still asks for exact counts at the floor, twice between, and at the limit. |
| The Slurm recording's `-N 99` | Sound. The recorded cluster has one node, so it refuses 2 and 99 alike, and only the exit code is recorded. `test_machines.py` has the exact boundary. It was not recorded again. |
| The story of idle workers in `PeerCostStoriesTest` | Justified. It allows a tenth of the slots to fill late. In a run, 1,917 of 2,000 were full after 250 ms, and all after 1,125. With the old period of 1 s it was 1,935, and all at the same time. So the rest does not cause that tail, and a demand for all at once was wrong. The first draft is not in the history. |
| `LongRuns` (79f13d119) | Stricter. A task that was once lost is now judged in its later attempt. |
| `Operator.redirectWorkers`, `AimedFaults` | Justified. Each gives a `--join` that the manual asks for, only where the old one did not meet it. |
| `Operator.poolIsWhole` | Narrower by design, as a shard now waits for an absent disk. `LongAbsence` demands that one which never returns is replaced. |
| `ListingReader` | Justified. It drops one page that may be read after results expire. |
| `LevelCheck`, `Pipelines`, the rest of `RunCheck` | As strict or stricter. A forced view counts as agreed, a task that a seal shut out counts as answered, and leases and adoptions are checked. |
| `FairnessCheck` | **Weaker in two ways.** It judges no window of a workload that has a gang, for any lane. And its limit at the finish [can be twice the ideal's worst miss](two-false-alarms-of-the-judge.md). Both were left. |
| `WaitingCommandsStoriesTest` | **Weaker, by decision.** Two expected failures went, as shares-4 became a stated limit. The new tests ask for what the manual promises. |
| `ExclusiveTaskStoriesTest` | Stricter. No run may ever overlap an exclusive one, and it must start. |
| `ForgottenChangesStoriesTest`, `JobStoriesTest` | Justified. Two expected failures became what `allot resume` offers, which `ResumeStoriesTest` checks. Two stories need siblings, and so stay at level 6. |
| `HeldBackupStoriesTest` | Its cases went with their mechanism, as a backup now holds its files. |
| `MissedSharesTest`, `CrowdedPeersTest`, `GangStoriesTest` | As strict. No seed was dropped, and a fault now also loses relayed reports. |
| `TaskEndTest` (72b28c87e) | As strict. The placeholder no longer ends by itself, so the test kills it. By its author's run it still fails without the guard. |
| `test_changed_modules.py` | Stricter. It runs the peer's side too. |
| The black box's `no_false_not_found` | **It was weaker.** It excused any task's gone output, but the check that it relied on judges only witnesses. Only those are excused now, and a planted story fails without that. |
| The black box's limit for a command that stops peers | **It was eased** from 400 to 900 s for all scenarios, though only two time their roll. It is 400 s again, and those two allow half as much again as their target. No scenario was run with that. |
| Its checks of runs, holds, caps, slowing and suspension | Narrower, but justified. They excuse kept and parked runs, further machines, and tasks that wait for the store. The new checks of witnesses cover the first two. |
| Its `peer.py`, `levels.py` and `starts` | As strict. They gained cases. |
| `ViewCheck` (ee5154529) | Narrower, but justified. The voters may shrink only by the seats of peers that drain, and only a stopping suspect may still lose its vote. |
| The replication rig's new disks (fd3dfef39) | Justified. `Member` defines a new disk as one that has never been in the pool. No check or fault changed, and the seed is kept. |

## The last changes before 0.9.0

A model that wrote none of them read these.

| Change | Verdict |
| --- | --- |
| `LongRuns`, `ListingReader`, `AimedFaults`, the operator's `doorsFor`, the replication rig's `newDisk`, and the keys in `unit-stories` | As strict. Each had demanded what the product never promised, or had set up what the manual forbids. |
| `ViewCheck` | It admits one more case: a draining peer's seat lapses in the view in which newcomers take the others. |
| The black box's checks that learnt of several machines, witnesses and followers | As strict for other tasks. `output_is_whole` and `followers_end_as_told` judge what they now leave out. |
| `caps_hold` | A parked run leaves its cap, as the manual says. |
| `no_process_outlives` | **Weaker:** it does not judge the 1.5 s before a second kill of the same peer, nor a task's further machines. |
| `nothing_is_stopped_for_a_share` | **Weaker:** one excused pause excuses every reply that shows that task as suspended. Its other pauses are still judged by the log. |

## The excuses of 0.9.0, read again

A model that wrote none of them asked of each what fault it would let through. Five were narrowed, each with a planted story that the old check passed.

| Excuse | Verdict |
| --- | --- |
| `no_process_outlives` skips a task's further machines. | **Taken back.** A rank could outlive its peer unseen. |
| It skips 1.5 s before a second kill. | Sound. The kill can take the line that logs a thaw, and a process that never stopped shows earlier. |
| `nothing_is_stopped_for_a_share` excuses every reply about a task with one excused pause. | **Narrowed** to replies from during that pause, and its result. |
| `no_false_not_found` excuses a witness's gone output. | **Narrowed** to lost attempts, and output that the result places only on its peer. Only the fetcher's reads had been judged. |
| `speeds_are_reported` skips a task whose peer was stopped. | **Narrowed.** The log may differ by the length of the stop. |
| `borrowers_keep_a_tenth` excuses the time beside any lost attempt. | **Narrowed** to tasks that are wide or need that peer, as for recorded ones. |
| `caps_hold`, `at_most_once`, `slowing_names_its_cause` | Sound. The first follows the manual, two starts still fail the second, and the third excuses only a missing name. |
| The judge's limit at the finish is twice the ideal's worst miss. | Sound, though wide. [A perfect scheduler misses](surges.md#credited-as-they-end) too, and one draw in eleven passes the worst of ten. Seeds 44, 608 and 810152 still fail it. |
| A peer may drain for a debtor. | Sound. A lane that its debt bars reserves nothing, and the number of such peers is bounded as for any lane. |
| `ViewCheck`, `ListingReader`, the operator's `--join`, `poolIsWhole`, `RunCheck` | Sound. An excused repeat must be counted as an eviction, and a shard may wait only for a disk that no machine has. |
| `PeerCostStoriesTest`, `lost_after: 0`, the rolls' time | Sound. The story wants all slots full after 1.75 s, and a slow roll still fails its target. |
| Seed 810010 became an expected failure. | It hides no regression, as [the workload failed before that change too](absent-peers.md). It is still open. |
| Expected failures that list several seeds | They hide nothing, but any change can make one pass. `aLaneOfWideBurstsGetsItsShare` has only one seed. |
| The swarm draws no sick machine, health check or `exec`. | A gap and no excuse. It stays. |
| Two expected failures of sleeping commands had gone. | They are back. |
