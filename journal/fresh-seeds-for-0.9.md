# Fresh fault seeds for 0.9.0

Kept copies, restarts, join tokens, tasks on several machines, resting lanes, shared commits and the window of claims had met only the 2,150 seeds of CI. Any change of timing draws those anew, so a failure of one seed in a thousand would refuse most changes. These runs took seeds from 700,000 on, and one in ten from 1,000,001,000 on, which have tasks on several machines.

| Commit | Seeds | Of those, for several machines | Failed |
| --- | --- | --- | --- |
| `2e6dcc035` | 4,022 | 402 | 7 |
| `79f13d119`, with the change of `4f20d8752` | 6,909 | 690 | 2 |
| `529e127c7` | 3,965 | 396 | 3 |
| `ebaa485a0`, with the mended `ViewCheck` | 3,801 | 380 | 1 |
| All | 18,697 | 1,868 | 13 |

The aim was 20,000. No failure that is traced below was a loss or a wrong answer. Seed 702216 suspended a `--no-suspend` task, and passes since a restart waits for those. A seed takes about 2 s of CPU in a warm JVM, whose profile is flat. A JVM needs some minutes of CPU to warm up, so one long batch beats many short ones.

## A second attempt that was asked to be the first

Seeds 700767, 701559, 701951 and 702023 failed with "did not outlast a brief silence". The checker was wrong. `LongRuns` kills a peer up to three times in a row, and noted only before the first kill which runs were too young to be kept. In each seed a task started between two kills, and was rightly lost after 7 to 360 ms. A later restart found its second attempt running, and demanded a result from attempt 1.

The check now notes which attempt runs at each fault, and demands the result from that one. That is stricter, too: a task that had once been cut short was never judged again.

## A late call at the gate

In seed 702159 a stable peer logged that it had refused a worker's message, which should mean a stolen worker. A worker that had joined by token restarted, and called its earlier address to see whether its last life still ran. A stable peer had taken that address, and the network held the call until the worker was a member. The gate dropped such calls from outsiders in silence, and now does so for members too.

## A worker with no door

In seed 702278 addresses were dealt anew until the `--join` of a worker with a token led only to workers. One of them had the pool key, and referred it to a stable peer every 14 s. A worker with a token rightly believes no other worker, and the manual asks for stable peers in its `--join`. The swarm's operator mends a `--join` that leads nowhere, but took that worker for a door. It now does so only for workers that have the key themselves.

Seed 706529 was of the same kind. The three peers that drained behind a split, and were wiped, were the very three that every `--join` names. The swarm now gives them other addresses in that case.

## A wait that a wrong date made five minutes long

In seed 706094 a shard granted two tasks just after a power cut, while its date was 2.8 hours behind. Their worker died within a second. The shard's next owner had the right date, took them for tasks that had run for hours, and parked them for all of `lost_after`. Only the owner that made a grant could tell its true age.

| Option | Verdict |
| --- | --- |
| Let the swarm wait longer, as clocks may cost time | Refused. It would hide any other stall of five minutes. |
| Judge a run by the shard's age alone, which counts served time and uses no date | Refused. It misses outages and the last moments of an owner that crashed, so a run of just over a minute could be denied its wait. |
| Bound the difference of dates by that age and a minute | Chosen. The claim stores one more number. A jump of the date now costs a minute at most, and the bound never denies a wait. |

A date that jumps back still makes a long run look young, so that it is not waited for, and runs again elsewhere.

## The smaller swarms

On `152c70ba6`, `RestoreSwarmTest` passed seeds 700,000 to 700,400, and `KeptResultsSwarmTest` its first 300. `JobModelTest` passed seeds 700,000 to 700,600 at level 7, and all but 700173 at level 6. There one request extended a job and sent the same name to a second lane, which makes them siblings. The rerun of a follower of the first job's items was then refused, as the name meant two jobs. It is left open with an expected failure, since level 7 has no siblings and the refusal loses nothing.

## A listing that outlived its reader

Seed 711031 failed with "a listing lacks" three results, just after two of their shard's three disks had been wiped. The first guess was a stand-in that had taken its part of the history for the whole. But the copy was whole, and the results had expired. The swarm had stopped its reader and then cut the retention to 81 s, and a page that was already on its way was still judged as if nothing could expire. A stopped reader now drops that page, as was meant. Seed 711783 was alike.

## Two rules about seats in one view

In seed 712042 one view admitted two peers while three were stopping and another drained. The newcomers took two stopping peers' seats, and the draining peer then gave up its own, as the others were a majority with one to spare. Each rule is meant, and four sound peers of five voters are better than the three of six before. But `ViewCheck` took it that a stopping suspect's seat had gone to another only if the number of seats had not fallen. It now leaves the seats of draining peers out of that count.

## Open: a lapse that is noticed late

Seed 715295 fails with "is in touch, and suspends against its wish". A peer wakes from a pause of 2 s, logs that it is out of touch, and suspends a member of a task on several machines, while the checker finds it in touch. By a reading of the code, its lease lapsed during the pause, and a held message put it in touch before `Worker.review` ran. That then suspends the tasks for one review on purpose, and `RunCheck` does not know of leases. Nothing was changed, and no test shows it.

## A new disk that no view had seen

`ReplicationSwarmTest` and `FiveSeatsSwarmTest` ran with `-Dreplication.seeds=3000` on `152c70ba6`. In seed 939 of one test a shard waited for a wiped disk for ever, as no view had noted its replacement. That test ended there, and the others passed. The rig called a disk new only at its first start, even if it crashed before any view listed it. A real peer says so until it has been admitted, and now the rig's do too.
