# Checking the promises for 0.9.0

A model tester who wrote none of the code listed what the requirements and the manual promise, with the fine print that had been cut from the manual. It recorded what clients sent and got back while real peers failed under load, and checked each record against that list. It found no loss and no double run. It found a wrong result and a wrong charge, which are mended, and one misleading report, which is open.

[The storm of 0.7.0](checking-the-promises-for-0.7.md) was a script outside the repo, so nobody could repeat it. This one is a scenario of the black box:

```sh
blackbox/run everything-at-once --seed 6      # three to four minutes
blackbox/run everything-then-shares           # and ten minutes of backlogs afterwards
```

## The run

Five stable peers in three zones and four workers share four cores. Three of the workers join by token, and one of those is bound to a lane.

- **Clients** send short tasks to every peer, dead or not, and race, repeat and cancel them. Others keep 13 tasks of one to two minutes running, eight of 6 to 30 s, and two on up to four machines. Three send pipelines: a job in two halves, with a follower of each kind between them, which may be limited, held, cancelled or fail. Three in ten of the long tasks run at most once.
- **Witnesses.** Those commands write their start, four beats a second and their end to a file outside the pool, from each of their machines. They also print each beat, and collect a file that names their attempt and their inputs.
- **Faults** overlap for 140 s: SIGSTOP, cuts both ways and one way, `kill -9`, SIGTERM, a loss of power that takes the tasks too, an empty disk, a disk from some seconds earlier, and in about half of the seeds a kill of all stable peers. After the healing, two more stable disks are destroyed at once, so that a copy which was never made good would show.

## The promises

| Promise | Check |
| --- | --- |
| Spent plus held never exceeds minted, and each task is charged once. | Every audit; at the end each lane's spending equals its results' charges exactly. |
| A task pays for what it ran, and not for a freeze or its peer's stall. Adoption charges the past use once. A task on several machines pays for all. | `charge_is_time_awake`, by the beats |
| An accepted task survives any two crashes, and an old or empty disk catches up. | `accepted_gets_result`, `no_false_not_found`, `reads_never_go_back` |
| A minority refuses, and what is refused never runs. | `minority_refuses`, `refused_never_runs` |
| One key is one task with one result, through every peer, listing and feed. | `one_id_for_each_key`, `one_result_everywhere`, `feed_exactly_once` |
| A result is that of a real attempt, and a machine's end is never a result. | `result_is_true`, `every_machine_ran` |
| A task starts again only after a fault of its peer, and never with `at_most_once`. | `second_start_needs_loss`, `at_most_once`, `attempt_starts_once` |
| An attempt is frozen within the lease, before the next starts, and is never thawed. All members of a lost task stop. | `cut_off_peer_freezes`, `attempts_never_overlap`, `ended_task_stands_still` |
| A task of over a minute outlasts a silence as the same process, also on several machines. | `long_task_is_kept` |
| A task of 5 s outlives its peer's crash, with its whole output. | `task_outlives_a_crash`, `output_is_whole` |
| A result says truly where its output is. Only its attempt publishes files, and followers get those. | `output_is_whole`, `files_are_the_recorded_ones` |
| A removed peer spends nothing, and its holdings return within 60 s. | `removed_is_fenced`, `holdings_return`, `views_agree` |
| No follower starts early, and each ends as its condition says. | `followers_wait`, `followers_end_as_told` |
| No job succeeds a task short, or goes on once it has ended. | `job_states_are_true`, `jobs_add_up` |
| A limit and its order hold, and so do a hold, a cancel and a cap. | `job_limit_holds`, `items_start_in_order`, `stopped_job_starts_nothing`, `caps_hold` |
| A worker keeps to its token's lane, and neither an outage nor an old or empty disk strands it. | `workers_keep_to_their_token`; all must be members again |
| The pool heals with no operator, no peer exits by itself, and no call gets 500. | `expectations_held`, `peers_stay_up`, `no_internal_error` |
| Backlogged lanes get their shares to 5% over ten minutes. | `shares_follow_weights`, only in `everything-then-shares` |

These promises are not checked here:

| Promise | Why not, and what holds it |
| --- | --- |
| `allot restart`, drains and upgrades kill no task. | The pool paces those, so they do not fit a drawn timetable. `tasks-outlive-a-roll` and `roll-through-faults` have them. |
| A stolen worker can do no more than its token allows, and a revocation takes 60 s. | That is forgery, and no fault. `workers-join-by-token` revokes in a calm pool. |
| No promise rests on a clock. | With wrong clocks the results' times cannot be set against the beats. `wrong-dates` and `wrong-timers` have no long tasks, so only the swarm tries adoption with them. |
| An acknowledged write is synced. | A killed process keeps its page cache. `power-cut` drops it. |
| An absent peer is sent at most three times what it missed. Members start within a second, in one zone. | Those are figures for quiet cores. |
| A wait ends at `lost_after`, and parked tasks of a peer that never returns run elsewhere. | No peer stays away for a minute. `kept-tasks-end-with-their-peer` and the swarm have that. |
| Backups, `allot resume`, evictions, retries, reruns, GPUs, Python and Slurm's commands. | Other scenarios and checks have them, but not beside adoption. |

## Can the checks fail?

The 14 new checks have 23 planted violations in `blackbox/tests/stories`, beside near misses that must pass. I also doctored the real record of seed 5 in 18 ways, one at a time: one for each new check, and one each for a lost task, a second start, a repeated attempt and a millisecond's charge. Each made its check fire. `charge_is_time_awake` also fired on the real bug below, in four runs of the seven that had it.

## Results

Seven runs of seeds 1 to 5 came before the mend below, while the timetable and the checks were still changing. Seeds 6 to 12 and 14 to 16 came after it. Seeds 9, 10 and 11 each failed an older check that was wrong, as listed below, and seed 12 found the lost rank. In seed 20 of `everything-then-shares`, the shares were within 0.1%. The host's load was 100 to 500, so no time here is a benchmark.

After both mends, the check was repeated on ebaa485a0, which is version 0.9.0:

| Seed | Seconds | Results | Removals | Adopted after a silence | Kept across a crash | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 217 | 1,806 | 18 | 6 | 1 | Passed |
| 30 | 225 | 982 | 19 | 2 | 3 | Passed |
| 31 | 179 | 2,983 | 19 | 8 | 8 | Passed |
| 32 | 220 | 5,005 | 17 | 6 | 5 | Failed `speeds_are_reported`, which was wrong. The same record passes the mended check. |
| 33 | 209 | 3,014 | 20 | 4 | 9 | Passed |
| 34 | 205 | 2,900 | 16 | 7 | 7 | Passed |

`ranks-outlast-a-cut` passed too. Its step ended about 37 s after the healing, which bears out the pause of TCP. Four of the sixteen runs from seed 6 on met an older check's false alarm, so further seeds may find more.

## A rank was lost after its task had outlasted a cut

In seed 12, the two machines of a task were cut off for 33 and 31 s, and so from each other for 36 s. Both were removed and adopted, and both ranks went on. But 58 s after the cut had begun, the second rank was killed, and `srun` said that it had lost the connection. The script overlooked that, so its result counted with part of its work undone.

A rank's stream gave up after 60 s of silence, like that of `allot exec`. TCP doubles its pause before each resend, so a connection can stay silent for twice as long as the cut. That is my reading of the times, as I took no packet trace. On a quiet loopback the resend comes after about 53 s, just in time: a cut of 53 s between two idle members did not show the bug. A round trip of 30 ms moves it past the limit. The simulator has no such streams.

Both ends of a rank's stream now wait three minutes. They need no short limit, as the pool ends the attempt when it loses a member. No limit at all would leave a cut between two live members to TCP's own, of about 15 minutes. `ExecSessionTest` fails without the change, and so does the scenario `ranks-outlast-a-cut`, whose cut of 70 s tries both ends.

## A stall was charged to commands that collect files

The manual says that a peer's stall changes no charge of a command that ends meanwhile. In the first run, one that had beaten for 16.7 s paid for 23.8, and later one of 1.6 s paid for 10.9. Storing files is charged, and was timed from the command's end, which the cell knows. A stopped peer begins to store only when it wakes, so the task paid until the lease ran out.

The part of the peer's absence that follows the end now counts as held up, as a full pipe does. `RunTimesTest` fails without that. A stall that begins while files are moving is still charged, for at most the lease, as no thread watches the clock then. The manual now says so.

## A slow start of several machines is listed as an attempt

The first member keeps its slots for 2 s while it waits for the others to run. On crowded cores that passed, with no fault, and an at-most-once task succeeded with two attempts, the first because "another of its machines dropped out". Its command ran once, and the attempt is free.

Treating it as a claim that was handed back would be truer. But the other members have run under that attempt's number, and the change would redraw the swarm's seeds, so it is a known issue, with a story that is expected to fail. By reading, 200 such starts in a row end the task as `lost`.

Writing that story showed that workers' reports mostly travel inside a relay, which the filter of `aCancelChargesItsRunThoughAMemberIsSlowToEnd` did not open. It does now, and the story still passes.

## Older checks that I changed

Each took for granted something that no earlier scenario had broken.

| Check | Change |
| --- | --- |
| `slots_not_exceeded`, `no_process_outlives`, `suspended_command_stands_still`, `second_start_needs_loss` | They know of several machines. |
| `at_most_once` | It leaves out an attempt that "dropped out" before its command began. Two starts still fail it. |
| `nothing_is_stopped_for_a_share` | A task may be suspended outside its command's life while it waits for the file store. Seed 9 showed that for a cancelled command's output too. |
| `caps_hold` | A parked task holds no room under its cap (seed 10). |
| `no_process_outlives` | A second kill can take the line that logs a thaw, so the 1.5 s before it are not judged (seed 11). |
| `no_false_not_found` | The output of a lost attempt may be gone. |
| `speeds_are_reported` | A peer that is stopped past its lease cannot log the freeze, even if it is not removed. I first excused stops of over 9 s, and in seed 32 a lease ended within one of 8.8 s. Now the peer must log a pause as it wakes. |
| `borrowers_keep_a_tenth`, `slowing_names_its_cause` | They excuse the time beside a rank, or a witness's lost attempt. No other scenario has those. |

## Wrong guesses

- The first timetable let faults of stable peers overlap freely. The pool was then down for most of the run, and two seeds had only 353 and 881 results. Now at most two are hit at once, but for the outage.
- A cut that only deafens a worker did not get it removed, so those seeds adopted nothing. The verdict now counts adoptions, so that an empty run shows.
- A stopped peer once woke and left. The shell that had started the run was exiting, and sent SIGHUP to its stopped processes. Start a run in the background with `setsid`.

## What the shorter manual had dropped

Four facts that users would meet without warning are back: the growing pause of a task whose peers keep dying, that a task which waits for its peer leaves its lane's cap to others, that limited jobs stand still while their lane's first shard is away, and that a peer out of touch keeps its tasks frozen until it is stopped. The other cuts are details, or stand in `openapi.yaml`.
