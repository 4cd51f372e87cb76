# What became of the known bugs of 0.9.0

A model listed all that the documents, tests and journal of 0.9.0 admitted, as Q1 to Q100. This is where each stands. An open one is among the [known issues](../docs/known-issues.md), and [the list of bugs](bugs/README.md) links its cause. A test that is named here is expected to fail. To find a mend, search `bugs/` for its id.

| Id | What | State | Test, or why there is none |
| --- | --- | --- | --- |
| Q1 | Output on one disk | Mended for ended attempts by [second copies](second-copies-of-output.md). A running one's is open. | `test_stored_output.py` |
| Q2 | A disk's snapshot is put back | A limit by nature: a peer's disk is then byte for byte one that only lags. [A wait made two pools.](bugs/waits-of-membership-that-stay.md) | |
| Q3, Q13, Q14 | Faults of level 6 and of peers of 0.8.0 | Ended, as [no pool runs at level 6](leaving-a-level-behind.md#level-6). For old rows, see Q43. With no namespaces and only `noexec` folders, a script still has its output file itself, as under Slurm. | That needs a host which is set up so. |
| Q4, Q9, Q10, Q18 | Brief output in a crash, a finished task evicted, Python's caches, a charged stall | Mended | |
| Q5, Q43 | Jobs from before level 7 lack a list of files, or follow each other | Open for such rows. New ones cannot arise, and what Q5 lacks is stored nowhere else. | No running code can write such rows. |
| Q6 | A long write to an appended file is torn | Open. [Giving the task the file itself](output-files-behind-a-pipe.md) was tried and undone. On NFS it is a limit by nature. | `OutputFilesTest` |
| Q7 | History on two running disks | Open, with no try on record. [The wait is the design.](absent-peers.md) | `AbsentPeerTest` |
| Q8 | A death during a stop leaves too few seats | Open. [An earlier try](bugs/three-old-seeds.md) left seats that never answer, and we had no new idea. | `ReplacedDiskStoriesTest` |
| Q11, Q64 | Python calls differ, or are refused | Closures are mended. [A library's state and harmless counters](refusing-filled-caches.md) are open. | `test_silent_differences.py`, `test_changed_modules.py` |
| Q12, Q15 | A success at a shutdown, or beside a failed leftover | Open. [Mends were built and removed.](trying-the-last-losses.md) | `MachineEndTest`, `test_open_bugs.py` |
| Q16 | No freezer | A limit of such hosts. The only other way to stop a process is ptrace, which needs a tracer that runs, and shuts debuggers out. It was not tried. | |
| Q17 | A step after a refused fork | The step is a limit by nature. The missed fork is [open](limits-that-were-bugs.md), and was not tried. | It needs Linux 6.11 with only cgroup v2. |
| Q19 | Needless repeats | The date is mended. A job in a step, and an unknown entry point, are open. So is a crash in the second after an exit with 143, which cannot be told from a shutdown. | `KeptRunTest` |
| Q20, Q48 | Data of 0.7.0 and earlier | Open. The [zeros](bugs/padded-items-lose-their-zeros.md) and the [counts](bugs/old-keyless-job-stays-incomplete.md) that a mend needs were never stored. | No code could pass one. |
| Q21 | A limited job's order | Mended, or refused | |
| Q22, Q25 | Large job ids, and pids that repeat | [Open](limits-that-were-bugs.md), with no try on record. `ALLOT_ATTEMPT` after a restore is a limit by nature. | `UnkeptJobRulesStoriesTest`, `HostChangesTest` |
| Q23 | A late cancel | Mended, but for one that its caller gave up. | The pool cannot tell that from a new one. |
| Q24 | `--distribution`, and tools | The option is mended. Snakemake's arrays and submitit's error are open. | The first needs Snakemake 9, and the second was never shown to differ under Slurm. |
| Q26, Q32 | Workers with the key, and isolation | Open by design. Join tokens and [the manual's limits](bugs/limits-of-isolation.md) are the answer. | Lifting them takes new features. |
| Q27, Q28, Q31, Q33 | Stolen workers, cut-off peers, audit, open streams | Revoking a forgotten worker, the admin's calls and the streams are mended. The rest is open. | `JoinTokenStoriesTest`, `OversightStoriesTest` |
| Q29, Q30, Q46 | Secrets, and the file quota | Open | `SecretsTest`, `FileStoreTest` |
| Q34 | Tasks wait for their own lane | Open. [A second mend was built and removed.](bugs/tasks-wait-for-their-own-lane.md) | `NestedTasksStoriesTest` |
| Q35 | A job stays open | Open | `LateOpeningStoriesTest`, `test_repeated_generators.py` |
| Q36 | Two lost disks of three or four | [No safe fix](bugs/half-of-four-made-two-pools.md): what is left is also what one side of a split sees. | Plain tests require the wait. |
| Q37 | One absent shard holds up jobs | Open. [An earlier try](bugs/absent-shard-holds-up-jobs.md) let followers run early, and we had no new idea. | `JobHomeAwayStoriesTest`, `CapsInASplitStoriesTest` |
| Q38 | A roll past a bad build | Mended, but for a build that dies after its trial. | `BadBuildStoriesTest` |
| Q39 | Starved cores | A costly shard is no longer blamed on its peer. The rest is open. | `StarvedMachineStoriesTest` |
| Q40 | An exit after a stop was called off | Open. [An earlier try](bugs/waits-of-membership-that-stay.md) brought back peers that may be powered off, and we had no new idea. | `StopRequestStoriesTest` |
| Q41 | SIGTERM during a start | Open while the JVM starts. | None of our code runs yet. |
| Q42 | Plain `snakemake --cluster` | Open. [A mend was built and removed.](bugs/snakemake-waits-for-a-lost-job.md) | `test_tools.py`, with `--all` |
| Q44, Q65 | Parked tasks, and their lane's cap | Open, with no try on record. | `AdoptionStoriesTest` |
| Q45, Q61, Q72, Q100 | Notices, a lapsed lease, `sbatch`'s code, the room of ended tasks | Mended. An ended task still counts toward its cap. | `FileStoriesTest` |
| Q47 | An error in applying a view ends the peer | On purpose, as half-changed votes could give a wrong answer. | No input is known to cause one. |
| Q49, Q54 to Q58 | Missed shares | Mended in part. [These](bugs/shares-missed-on-some-mixes.md) and [GPU tasks](bugs/stranded-behind-gpu-tasks.md) have the tries. | `MissedSharesTest`, `UnfairStoriesTest`, `CrowdedPeersTest`, `LostSharesStoriesTest` |
| Q50, Q51 | Sleeping backlogs in a surge | [Mended](surges.md) for teams that come together. A team that was alone is open, and beyond a bound it is a limit by nature. | `WaitingCommandsStoriesTest` |
| Q52, Q59 | Shares of scarce CPU | Open | They rest on real cores, and have benchmarks. |
| Q53, Q60 | Lost work, and busy owners | Open | `LostSharesStoriesTest`, `BusyOwnersTest` |
| Q62 | Time limits on crowded cores | Open, and not tried again. Taking the waits off would [reward extra threads](bugs/charges-on-crowded-cores.md), and [three kinds of overtime](time-limits-of-slowed-tasks.md) failed. | `KernelLimitsTest` |
| Q63, Q74 | Tasks on several machines | A slow start is mended. The rest is [open](several-machines.md#what-is-left-open). | `GangStoriesTest`, `test_machines.py` |
| Q66, Q67, Q68 | Sick workers, followers with no job, steps | Open, with no try on record. | `FailingPeerStoriesTest`, `FalseSuccessStoriesTest`, `test_steps.py` |
| Q69 to Q71 | Speed | [Starts](steady-starts.md) and [backups](speed-of-a-backup.md) are quicker. [Some targets](../docs/performance.md) are still missed. | `WaitingLanesStoriesTest`, `FanOutTest`, `SharedStartsTest` |
| Q73, Q75, Q76 | Misleading figures | The leap after a pause is mended. The rest is open. | `MisleadingReportsStoriesTest`, `DemandStoriesTest`, `ResumeStoriesTest` |
| Q77, Q78 | False causes, the page's filter, alerts | Mended, but for the blind spots of two alerts. | They are gaps in checks. |
| Q79 to Q87 | Weakened checks | The judge covers the lanes beside a gang (Q79), all but [two](limits-that-were-bugs.md) of the deleted tests are back (Q82), and five excuses of the black box are narrower (Q84, Q85). The others stand. | They are no faults of the product. |
| Q88 to Q90 | Unsteady checks | [Two checkers](bugs/two-checkers-misjudged-a-stop-and-a-lease.md) are mended. Fresh seeds and crowded cores can still fail a sound change. | The same |
| Q91 to Q99 | Untraced leads, and cases that never ran | None was confirmed as a bug. By reading, Q92 is the benchmark's own doing. [The course of faults](full-size-through-faults.md) covers much of Q98. This list has no record of a run for the others. | There is no known case to write down. |
