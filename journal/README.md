# Journal

One file for each design decision: the problem, the options with their numbers, and what went wrong.
These are records of their time. [docs/performance.md](../docs/performance.md) has the current figures.
The folder [bugs](bugs/README.md) has a file for each bug, mended or open. [Tests that were made easier](eased-tests.md) were judged again. [Testing the mends](testing-the-mends.md) has their cost, what is untried, and the leads that are left. [Contradictions in the manual](contradictions.md) were gone through. [One test](busy-owners-by-seed.md) depends on where shards happen to lie. [Stopping a pool](stopping-a-pool.md) has the design of orderly stops.

## The first working commit

`5a4bc7f` is the first commit that runs the main job end to end within its targets. Later versions are measured against it, with `allot bench FILE --json`.
`03c0d38` already ran on real processes, but `smoke.json` could be over 5% off until `d7969da`, and by then `thin-lanes.json` had gone wrong ([fair order](fair-order.md)).

Simulated, it had a share error of 1.4% on `larkspur-400.json` and 0.12% on `thin-lanes.json`. On real peers it ran in turn with `15e1f48`, which became 0.2.0:

| | `5a4bc7f` | `15e1f48` |
| --- | --- | --- |
| `main-job`: p99 start wait | 15.4, 19.3, 12.9 ms | 18.4, 10.6, 11.3 ms |
| Worst share error | 7.7, 3.5, 3.9% | 1.5, 0.8, 1.8% |
| `short-tasks`: tasks a second | 91,200, 95,400, 100,000 | 105,900, 107,300, 108,400 |
| CPU for a task | 0.115, 0.111, 0.107 ms | 0.117, 0.118, 0.118 ms |
| Worst share error | 19, 10, 9.9% | 2.0, 2.3, 2.1% |

`60ba4ef` is the first working commit of the scheduler that [takes slots back](taking-slots-back.md). [The measurements of 0.4.0](measurements-0.4.0.md) set it beside 0.3.0.

## Decisions

| Area | Entries |
| --- | --- |
| The bugs of 0.9.0 | [what became of the known ones](known-bugs-of-0.9.md), [steps of bounded size](steps-of-bounded-size.md), [cheap views](cheap-views.md), [one rule for order](one-rule-for-order.md), [lines of singletons](lines-of-singletons.md), [rerunning the finds of jobs](rerunning-the-finds-of-jobs.md), [a run's phase and clock](run-phase-and-clock.md), [the operator's last bugs](trying-the-operators-last-bugs.md), [gaps in output](gaps-in-output.md), [short output in a crash](short-output-in-a-crash.md), [trying the last losses](trying-the-last-losses.md), [second copies of output](second-copies-of-output.md), [the worker after the fixes](workers-after-the-fixes.md), [whole reads and writes](whole-reads-and-writes.md), [refusing filled caches](refusing-filled-caches.md), [checks after a call](checks-after-a-call.md), [the speed of a backup](speed-of-a-backup.md), [the interfaces after the fixes](timing-after-the-fixes.md), [limits that were bugs](limits-that-were-bugs.md) |
| Ending losses at level 7 | [leaving a level behind](leaving-a-level-behind.md), [sealing jobs](sealing-jobs.md), [backups hold files](backups-hold-files.md), [expired results leave rows](expired-results-leave-rows.md), [where output is](where-output-is.md), [output files behind a pipe](output-files-behind-a-pipe.md), [comparing on the peer](comparing-on-the-peer.md), [the lease](task-lease.md), [a machine's end](machine-end.md), [time limits of slowed tasks](time-limits-of-slowed-tasks.md), [memory without cgroups](memory-without-cgroups.md), [waiting for resume](waiting-for-resume.md), [changed modules](changed-modules.md), [exclusive tasks](exclusive-tasks.md), [limited jobs in order](limited-jobs-in-order.md), and their trials: [seals](trying-seals.md), [stored bytes](trying-stored-bytes.md), [the lease](trying-the-lease.md), [resume](trying-resume.md), [modules](trying-changed-modules.md), [order and output files](trying-order-and-output-files.md) |
| A pool that is never wholly well | [urgent starts](urgent-starts.md), [slow stable peers](slow-stable-peers.md), [bulk work goes last](bulk-work.md), [sick workers](sick-workers.md), [long tasks outlive a silent worker](adoption.md), [waking few threads](waking-few.md), [a thread for the workers' links](link-thread.md), [returning workers](returning-workers.md), [a worker's compilers](compilers-on-workers.md), [GPU pools](gpu-pools.md), [where the time goes at full size](where-the-time-goes.md), [4,000 workers through faults](full-size-through-faults.md), [steady starts](steady-starts.md), [watching sleepers](watching-sleepers.md), [short turns under overload](short-turns.md), [the rate of young peers](young-peers-rate.md), [tasks outlive their peer](tasks-outlive-their-peer.md), [an absent peer keeps its copies](absent-peers.md), [join tokens](join-tokens.md) |
| An old pool | [listing jobs](listing-jobs.md), [arrays and common parts](arrays-and-common-parts.md), [its chores](chores-of-an-old-pool.md), [cold reads](cold-reads.md), [half a day of history](a-day-of-history.md), [a whole one](an-old-pool-at-its-limits.md), [copying in bulk](copying-in-bulk.md), [lanes that rest](resting-lanes.md), [fewer packets](fewer-packets.md) |
| Inside a job | [entering a task](entering-a-task.md), [the peer runs steps](steps-in-the-peer.md), [changing a job](changing-a-job.md), [notices](notices.md), [several machines](several-machines.md), [a resident JVM](resident-jvm.md) |
| Under way | [built, and not merged yet](built-and-not-merged.md) |
| Shares at level 7 | [surges](surges.md), [starts in a surge](starts-in-a-surge.md), [remedies](remedies-for-shares.md), [oldest first](oldest-first.md), [jobs share slot-time](jobs-share-slot-time.md), [slowed tasks are demand](slowed-tasks-are-demand.md), [two false alarms of the judge](two-false-alarms-of-the-judge.md), [five rules that stay](five-rules-that-stay.md) |
| Scheduling | [slowing a borrower](slowing.md), [charging by progress](charging-by-progress.md), [what cannot be squeezed](what-cannot-be-squeezed.md), [mixed shapes](mixed-shapes.md), and before them [taking slots back](taking-slots-back.md), [fair order](fair-order.md), [small lanes](small-lanes.md), [getting a slot to the right task](slots.md), [noisy neighbours](noisy-neighbours.md), [what a cancelled task pays](cancelling.md), [spreading load among owners](gossip.md), [shares when the peers are the limit](congestion.md), [the brake](brake.md), [notice of a task](notice.md), [many small peers](small-peers.md), [one decider for each lane](one-decider.md), [making the deciders win](winning-on-shares.md), [switching to them](switching-to-deciders.md), [eviction](eviction.md), [the faults of their merge](merging-the-scheduler.md), [demand for autoscalers](demand-and-notice.md), [crowded peers](crowded-peers.md), [expected memory](expected-memory.md), [peers on standby](standing-by.md), [sharing starts](sharing-starts.md), [kept offers](kept-offers.md), [whole machines](whole-machines.md) |
| Jobs | [one job after another](jobs-in-order.md), [limits on a job](job-limits.md), [listing tasks](listing-tasks.md), [a job's time left](time-left.md), [blaming a peer](blaming-a-peer.md), [a year of charges](charges-for-a-year.md), [jobs as records](job-records.md), [sending them](sending-jobs.md), [pipelines](pipelines.md), [the last wrong answers](last-wrong-answers.md), [a model of jobs](a-model-of-jobs.md) |
| Storage | [what a shard writes](shard-layout.md), [spreading a busy lane](spreading-lanes.md), [the write path](write-path.md), [the redo log](redo-log.md), [reconciling copies](replication-footprints.md), [placing shards](shard-placement.md), [a slow third replica](slow-replica.md), [four disks](four-disks.md), [swaps under strain](swaps-under-strain.md), [requests for patches](patch-requests.md), [a shard out of reach](lost-shard.md), [RocksDB](store-on-rocksdb.md), [damaged stores and bad shards](damaged-stores.md), [a full disk](full-disk.md), [retention](retention.md), [what is submitted, stored and launched](task-records.md), [the store and its libraries](store-and-its-libraries.md), [the model of sealing](sealing-model.md), [five seats](five-seats.md), [live backups](live-backup.md), [the audit log](audit-log.md), [the file store](file-store.md), [a generated codec](generated-codec.md), [plain copies of inputs](plain-copies-of-inputs.md), [shards that go back in time](going-back-in-time.md) |
| Membership | [quorums when a disk can be old](membership-quorums.md), [suspecting a peer](membership-detection.md), [starved or stopped](starved-or-stopped.md), [faults at the peak](peak.md), [coming back at other addresses](moved-disks.md), [lanes that die](lanes-that-die.md), [cordons and peers that are gone](peers-for-operators.md), [a disk is its id](disk-identity.md), [drains and stray zones](drains-and-stray-zones.md), [worker-only peers](worker-only-peers.md), [a quick takeover](quick-takeover.md), [leave to stop](leave-to-stop.md), [levels](levels.md), [silent workers and lost packets](silent-workers-and-lost-packets.md) |
| The process | [bounds on memory and time](bounds.md), [overload](overload.md), [errors that would stop every peer](errors-that-spread.md), [a task's CPU](cpu-for-a-task.md), [CPU weights](cpu-weights.md), [memory ceilings](memory-ceiling.md), [tasks of a stopped peer](stopped-peers.md), [links](links.md), [JVM flags](jvm-flags.md), [cold peers](cold-peers.md), [the first job](first-job.md), [0.5.0 on 80 machines](eighty-machines.md), [busy cores](busy-cores.md), [brief commands](brief-commands.md), [busy and sick machines](slow-machines.md), [isolating tasks](task-isolation.md), [what a task shares](what-a-task-shares.md), [running as a person](running-as-a-person.md), [launching commands](launching-commands.md), [prepared commands](prepared-commands.md), [monitoring](monitoring.md), [replacing the pool key](pool-key.md), [when a task has ended](task-end.md), [the output of earlier attempts](output-of-earlier-attempts.md), [images](images.md), [new pools](new-pools.md), [repeated reads](repeated-reads.md), [separate machines after 0.6.0](separate-machines.md), [modules and names](modules-and-names.md), [the size of the code](size-of-the-code.md), [the speed targets](speed-targets.md) |
| The command line, clients and page | [the launcher](launcher.md), [start-up time](command-start-up.md), [jobs that are safe to send again](job-keys.md), [which tasks a job lacks](missing-tasks.md), [output that is whole](whole-output.md), [leaving a paused peer](client-failover.md), [calling the owner](calling-the-owner.md), [Python calls as tasks](python-calls.md), [the web page](web-page.md), [placeholders](placeholders.md), [input for other tools](input-for-other-tools.md), [rebuilding a script's classes](rebuilding-classes.md), [a Slurm front end](slurm-front-end.md), [warm interpreters](warm-interpreters.md), [the chunks of a map](chunks-of-a-map.md), [quick output](quick-output.md), [the page's age and actions](page-age-and-actions.md), [large jobs](large-jobs.md), [single calls](single-calls.md) |
| Checking | [the checks at level 8](checks-at-level-8.md), [checks on their own cores](checks-on-their-own-cores.md), [the swarm](simulation.md), [judging a run](judging-a-run.md), [judging shares](judging-shares.md), [the ideal scheduler](ideal-scheduler.md), [the black-box checker](black-box-checker.md), [defences taken out](teeth.md), [separate machines](real-machines.md), [packets](packets.md), [more machines](more-machines.md), [the measurements of 0.4.0](measurements-0.4.0.md), [the manual](manual.md), [modules and names](modules.md), [trying a week's work](trying-a-weeks-work.md), [mending the judge](mending-the-judge.md), [the twin](the-twin.md), [trying task endings](trying-task-endings.md), [trying isolation](trying-isolation.md), [trying job records](trying-job-records.md), [trying disk identity](trying-disk-identity.md), [trying pipelines](trying-pipelines.md), [trying the senders](trying-the-senders.md), [checking the judge](checking-the-judge.md), tries of [the deciders](trying-the-deciders.md), [the black box on them](trying-the-black-box.md), [workers](trying-workers.md), [five seats](trying-five-seats.md), [Slurm](trying-slurm.md) and [Python calls](trying-python.md), [trying backups](trying-backups.md), [trying failover](trying-failover.md), [trying files](trying-files.md), [trying images](trying-images.md), [trying restarts and upgrades](trying-restarts-and-upgrades.md), [upgrading to 0.9.0](upgrading-to-0.9.md), [trying the launch](trying-the-launch.md), [trying the share rules](trying-the-share-rules.md), [trying the codec and starts](trying-the-codec-and-starts.md), [the promises of 0.9.0](checking-the-promises-for-0.9.md) and [of 0.7.0](checking-the-promises-for-0.7.md), [its black box](black-box-for-0.7.md), [its timings](timing-0.7.md), [its last changes](trying-the-last-changes.md), [the mends that it lacks](mends-left-out-of-0.7.md), [old data and old finds](old-data-and-old-finds.md), [pure cgroup v2](pure-cgroup-v2.md), [what testers saw after 0.7.0](testing-after-0.7.md), [after its first mends](testing-after-0.7-again.md) and [a third time](testing-after-0.7-a-third-time.md), [what they saw before 0.8.0](testing-before-0.8.md), [the checks of 0.8.0](checks-of-0.8.md), [a second reading of changed tests](reading-changed-tests.md), [endings for the swarm](swarm-endings-for-repairs.md), [fresh seeds for 0.9.0](fresh-seeds-for-0.9.md), [old finds on 0.9.0](old-finds-on-0.9.md), [its timings](timing-0.9.md) |
