# Old data, old finds and the old manual, tried before 0.7.0

A model tester ran all of this on three cores, mostly with four to seven pools at once. To save CPU, the peers of 6ec30c84 ran without the optimising compiler after the first dozen scripts.

## The finds

At 6ec30c84, 139 of 150 scripts held at their first run, and so did all 23 controls of the bugs of 0.6.0. Six scripts were adapted, as their input is now refused or bounded: history-5, promises-4, disks-3, leads-13, tasks-10 and tasks-14. These are the other eleven.

| Script | First run | With fewer pools beside it |
| --- | --- | --- |
| shares-5 | The pool stalled. | It stalled twice more. See below. |
| ops-1, tasks-10, and design-1's stuck folder | They did not reach their starting state. | They held. |
| tasks-23 | Another team waited 15 s. | It held, with 3.6 s. |
| history-12 | A cancelled command still ran 2 s after its link was cut. | It held. By the code, a cancel is recorded after 2 s of silence, and the way round a broken link takes about 4 s. |
| first-look-1 | Its harness failed on a missing figure. | It failed, still on crowded cores: the light lane completed 9.1% for 10%. Not traced. |
| shares-1 | One task was suspended at one reading, and went on. | Not repeated. |
| shares-4 | Its peers lost touch before it began. | Not repeated. Its bug is known to be open. |
| disks-4 | It waits for `allot recover`, as in 0.6.0. | Not repeated. |
| first-look-2 | It needs four cores. | Not run. |

## Thousands of tiny lanes stalled the pool again

shares-5 has 4,000 busy, capped lanes on 48 slots. I first blamed the crowded cores. But with the cores nearly to itself, 773de001 failed 15 of 15 tasks of another lane, and 0.6.0 failed 0 of 20. Of 22 samples of the protocol threads, 12 were in the passes over a peer's tasks that a price takes. Each lane's decider asked the peers for prices in every tick, and nothing bounded the sum.

Lanes that are sure of less than a slot now take turns to ask, 64 for each peer and tick. The pool's slots bound the number of the others. Nothing changes on a peer with 64 deciders or fewer. With that alone, 0 of 13 tasks failed and no peer lost touch, in one run. Each still took about 4 s, against 1.5 s on 0.6.0, as every decider still ticks. `TinyLanesAskInTurnTest` counts the questions. No other bound or design was tried, and the effect on the shares of so many lanes was not measured.

## Old data

Four peers of each release were killed, or stopped by SIGTERM, under a stream of submissions. They had waiting, running and finished tasks, removed and split lanes, tokens and usage. From 0.5.0 on they also had dependencies, limits, a rerun, a half-sent job and a cordon. What the old release had shown was compared field by field. Keys were then resent, and all work was run to its end.

| Release | Tasks, killed | Tasks, stopped | Differences |
| --- | --- | --- | --- |
| 620e3e4e | 1,613 | 2,033 | None |
| 7886c72e | 1,632 | 2,292 | Two, both by the rules of 0.6.0: a half-sent job has no time of ending, and a rerun of 0.5.0 does not mend its job. |
| 3b71660 | 1,649 | 2,409 | None |
| 93b350c | 1,567 | 2,427 | None |

The comparison allows for what the changelog says of `missing_lanes`, `stdout_file` and old cursors. The two oldest releases kept no sums of charges, so there it compares each result's charge and the usage.

## The manual of 0.6.0

About 65 command lines, the three recipes and the clients' calls ran on both releases, and their output was compared. No command, option or route is gone. The changelog lacked the refusals of other tools' braces and of lines such as `module load`, and the longer constructors of Java's records. One change is silent: with `{}` in `--env`, a line is no longer added as the last argument.

On a starved pool, `submit` called the tasks of a new job earlier ones, on both releases, probably as it had resent them itself.

## After the last mend

The scripts ran again on cba4fe6e, three on every four cores. These failed, and were not traced before the release.

| Script | What it saw |
| --- | --- |
| disks-4, shares-4, first-look-2 | The known limits and bugs. |
| first-look-1 | The light lane completed 3%, for a due of 10%. |
| disks-2 | 208 s after a disk hung, 118 of 496 commands had no result yet. |
| tasks-23 | The other team waited up to 15 s. |
| design-2 | 0.6.0 did not get stuck, so the script showed nothing. |
| The killed pool of 93b350c | Its one difference was a log line. A peer could not hide another pool's folder, which an unrelated test had just deleted. |

Fault seeds from 4,001 on ran on 0a943d4e, which lacks only the mend of late cancels. Seeds 10733, 10777 and 17166 broke the promise of progress. In 10777 the trace shows stops that are called off and asked for again, over a thousand views. The other two were not traced: a roll did not end, and a pool asked for an operator where the swarm allows none.

## The protocol of jobs in detail

These details held when the manual was shortened for 0.9.0.

Rows from before data format 5 bear no job id, and are never rewritten. At its first opening a home reads them from the lane's shards, and `LaneImport` makes the records. The lane's jobs cannot be sent or read until all its shards have answered. Its tasks run meanwhile. A new task of such a job brings the job's id from level 6 on. Before that, its shard asks the home, and keeps the id in memory.

On a full disk, the import stops after a lane's first page until there is room. A job that a read, a hold or a cancel names is imported at once. Tasks that were declared with no key are counted by their digests, on one shard after another. `OldFollowers` finds the followers that were cancelled before the upgrade, by the reasons in their results.
