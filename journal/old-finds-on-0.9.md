# Old finds and the black box, run before 0.9.0

Neither the testers' scripts nor the black box had been run whole since a stable peer keeps its copies, tasks outlive their peer, and workers join by token. A model ran them to look for regressions.

## How they ran

Together they take about eight hours one after another, and there were 70 minutes on six cores and then 13 on twelve. So five or six pools ran at once, at times 41 peers, on a machine whose load was 100 to 200. The first runs were on 2e6dcc035, and the later ones on ebaa485a0.

Compiling took 40% of the peers' CPU time at first. After the first ten runs, stable peers therefore had the JVM options of workers, and higher thresholds for compiling. **So these runs say nothing of speed.**

Crowding was a poor bargain for the black box. One scenario in six failed on a time, and each had to be read and run again. The scripts, which mostly judge an answer, bore it well.

The peers of a machine with cgroup v1 also shared one CPU cgroup, with the weight of a single shell. That may be why some stood still for seconds while others answered at once, but it was not tested.

## What held

No run showed a loss or a wrong answer.

| | In all | Ran | Held at first | Held in the end |
| --- | --- | --- | --- | --- |
| Scripts | 315 | 295 | 264 | 287 |
| Scenarios of the default set | 161 | 94 | 77 | 85 |

The scripts that held later were adapted, or lacked a library at first, but for reports-12 and for tenants-6, whose task had been short of CPU. Seven scenarios failed with stalled peers or a late answer, and passed once on less crowded cores: `cordon-in-faults`, `laggard-survives`, `orderly-stop`, `stop-one-machine`, `team-tokens`, `workers-get-notice` and `workers-split`.

## What did not hold

Each of these is about time. **All nine scenarios then passed once on five or six quiet cores,** on f954864c5, and so did `upgrade` from 0.8.0, `back-with-an-old-disk` and `kept-tasks-end-with-their-peer`. The four scripts were not run again, so for them **a regression is not ruled out**.

Much of the crowding was our own wrong guess, that fault seeds at idle priority would yield to the peers. They did not seem to, perhaps as Linux weighs each session's processes as a group.

| Run | What it saw |
| --- | --- |
| `workers-vanish` | The slowest acceptance took 1.4 s, where 1 s is allowed, in both runs. |
| `slowed-split`, `slowed-failures`, `lane-time-limit` | Tasks of a lane that took its share back started after 1 to 2 s, where 1 s is allowed. |
| `slowed-endings` | The same, with up to 4.5 s. Four borrowers also stood for 9.3 s, as lenders filled their peer while another was passed over as silent. Both are known issues. |
| `eviction` | The machines were free after 6.3 s, where 5 s is allowed. The task that `why` was to explain had finished by then. |
| `grace-in-faults` | In its first run, four of five peers stalled for 30 s. In the second, cancelled tasks did not save. The two that were traced had their whole 6 s, but got under 1.7 s of CPU, and needed 2 s. |
| `jobs` | Five tasks were suspended before any fault, and the one that was traced stood for 1.2 s. The pool was suspecting healthy peers at the time. |
| `expiry` | The checker's own resend came too late, after 88 s. An old key was later still a duplicate, which may follow from that, and was not traced. |
| tasks-23 | Under a flood of readers, peers froze their tasks, in both runs. The other team waited up to 8 and 6 s. It failed on crowded cores before 0.7.0 too. |
| tenants-5 | Under a flood of previews, the other lane went 22 s without an acceptance, and 6 s in a second run, where 5 s is allowed. |
| tenants-7 | The request was refused after 33 s, and the other lane waited 4 s at most. The script then took the adaptation's own restart for a removal. |
| week-3 | Its ranks, which compute, had no result within the script's patience. |

## What was not run

- contracts-17 and tenants-1 were stopped unfinished. backup-11 sends a job of two lanes, and was not adapted. files-13 needs a pool at level 5, which this release does not join.
- `fair`, `shares`, `first-look` and surge-2 judge speed or shares, and need quiet cores.
- disks-3, history-5, leads-13 and promises-4 cannot run as written, and disks-4 has no safe fix.
- No script's control ran, and no scenario that runs only on request. Nor did these: `away-and-two-destroyed`, `back-with-an-old-disk`, `backlog-back`, `backlog-beside-commands`, `bad-items`, `borrower-downloads`, `borrower-has-timeout`, `borrower-is-blocked`, `brief-fault`, `busy-lanes`, `cap-changes`, `due-nothing`, `full-disk-while-away`, `full-disks-finish`, `gpu-devices`, `gpu-label`, `grace-when-slowed`, `hopeless-job`, `kept-tasks-end-with-their-peer`, `labels`, `lane-changes`, `lane-limit`, `lane-runs-to-completion`, `leftovers`, `lock-wanted-by-owner`, `lock-wanted-outside`, `long-squeeze`, `long-tasks-outlast-silence`, `lopsided`, `memory-full`, `memory-growth`, `memory-leftovers`, `memory-placement`, `memory-quarter`, `memory-stalled-peer`, `memory-unused`, `memory-wanted-late`, `missing-mount`, `missing-mount-retried`, `near`, `no-cpu-cgroup`, `no-eviction`, `no-suspend`, `one-log-damaged`, `owner-killed`, `owner-vanishes`, `parked-tasks-keep-their-things`, `power-cut-while-away`, `priorities`, `rolling-restart`, `saturated`, `shard-lost`, `shares`, `sixteen-processes`, `slowed-caps`, `slowed-time-limit`, `stops-while-away`, `sure-share-keeps-pace`, `tasks-end-without-a-peer`, `tasks-outlive-a-roll`, `tasks-outlive-crashes`, `tasks-outlive-new-tokens`, `thousand-lanes`, `three-of-five-move`, `waking`, `wide-tasks`, `workers-join-by-token`.

## Scripts that were adapted

[A patch](adapted-scripts-for-0.9.patch) has the changes.

| Scripts | Why | Change |
| --- | --- | --- |
| `backup`, `levels`, operator-13 and 15, ops-4 | A pool that went back in time starts nothing. | They run `allot resume`. Without that, backup-4 held with nothing shown, as it asks that tasks do not start. |
| `backup` | A shard's first page now has a query, so the proxy missed its moment. | The proxy knows a first page by its lack of `after`. backup-3's task begins after 25 s and not 8, so that the backup is done by then. |
| operator-8 | A folder that was copied back waits. | It runs `allot folder moved`. |
| clients-19, jobs-2 and 10, promises-1, tenants-7 and 8 | Level 7 refuses a job of several lanes. | 0.8.0 founds the pool and stays its client, and the peers run the new code at level 6. Their checks are unchanged. |
| jobs-7 | The job is sealed. | It asks for the refusal, and that neither the refused task nor the clean-up starts. |
| calls-13 | A cancelled job takes no new task. | It asks for the refusal. Its half on a late cancel now shows less, as the later task has another job. The half on a late release is unchanged. |
| disks-6 | Its tasks outlive the killed peer. | Its lane has `lost_after: 0`. |
| tasks-15 | Its endless tasks outlived the kill, and kept their slots. | Every other round waits 7 s, so that the output of adopted tasks is checked too, and the tasks are then cancelled. It has 8 rounds, and not 25. |
| tasks-10 and 14 | Their input is bounded since 0.6.0. | `--slot-processes 512`, and a variable of 131,000 bytes. |

A first adaptation of promises-1 stayed at level 7, with one lane, and showed a job that succeeded without its refused tasks. That was a wrong guess. Its request had stored nothing, and such tasks [do not count as lacking](sending-jobs.md).

reports-12 failed once and then held. It sends the second half of a job about 10 s after the first, which is its retention. With 14 delays side by side, the follower ran for those up to 10 s. From 10.5 to 13 s it was cancelled, as the pool "cannot tell whether it has them all". From 14 s the job stayed `incomplete`. None of those is a wrong answer.

## One check was wrong

`commands` failed, as its task that kills itself was "suspended". A result with the code 137 is held back for a second, in case the machine is shutting down. The task leaves its slots meanwhile, which the peer logs as a pause. No program stands still, and the result has no suspended time. `nothing_is_stopped_for_a_share` now allows a pause that begins after a failed command's end, and a planted one just before that end still fails.
