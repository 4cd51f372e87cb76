# Trying a week's work by the manual

Each feature of 0.5.0 had passed its own tests. The question was whether someone who knows Slurm, and has only the archive and the manual, gets work done with them.
A model played that user before it read the code: four root peers on HTTPS, one host with cgroup v1 and a load of 40 to 95 on 32 cores. Each case ran once.

## What held

- make, ccache, git and Snakemake ran under a person's token in a folder of mode 700.
- Four GPUs, which were only names, went 3:1 by weight: 90 and 38 tasks in 30 s, the second lane having begun alone.
- Twelve slowed tasks each saved for 3 s of CPU after a cancel, in 3.2 to 3.8 s.
- Nine tasks that waited for a slowed borrower's `flock` had it after 4.6 s. Under suspension such a wait had passed 90 s. The host had more cores than slots, which helps a borrower.
- With a million tasks in 1,000 lanes, `status`, `queue --limit 100`, `job list`, `why`, `usage`, `cordon` and `drain` each took under 2 s.

## What the tests had missed

The faults lay where two features meet, or in the way that people name things.

| Typed | Got | Now |
| --- | --- | --- |
| A script that runs a program which saves at SIGTERM | The shell died of the signal, the task ended with it, and the program was killed at once. | A grace period lasts until every process has ended. |
| `queue --host` with the address that `drain` had taken, or with a typo | An empty list, which reads as "safe to turn off" | Any of a peer's names works, and an unknown one is refused. |
| `cancel JOB`, `logs JOB` | "There is no task" | The error names the command for jobs. Acting on the job was the other option, but a slip would then cancel thousands of tasks. |
| `--dependency`, `--gres` | The suggestions `--device` and `--grace` | The error names allot's option. Aliases would have had to take Slurm's values too, and most differ in meaning. |
| `job wait` on tasks whose own `timeout` expired while slowed | "6 failed" | It says that they were slowed, and for whom. |

## Mended later

- With one peer of four lacking `--allow-account`, 3 of 13 compiles failed there. Counting that as the peer's fault would move the task, but it gives up after three peers, and takes hours to fail if only one or two peers fit. Placement now knows each peer's accounts.
- A job's time left assumed its present slots, so it could be far too long. It now [counts the other work in the pool](time-left.md).

## A second trial, with every lane busy

The same million tasks ran as sleeps of 0.2 to 20 s on four peers of 64 slots. That kept about 3,000 tasks running, most of them slowed, and two peers exited. They sorted their tasks by a key that reads the clock, and the sort threw when the key changed under it. The simulator cannot find this, because its clock stands still within a turn. `BankerTest` now has a clock that moves.

After that mend, at a load of 59, each of these was run once:

| Command | Seconds |
| --- | --- |
| `status`, `task`, `why`, `cordon`, `usage --by job` | 0.5 to 0.9 |
| `queue --limit 100`, `job tasks` of 500 | 1.0 |
| `job list`, 1,001 jobs with their time left | 1.4 |
| `submit --array 0-999%20`; `submit` after two jobs | 1.6; 2.9 |
| `job cancel` of 500; `job logs` of those | 1.8; 2.3 |

Lane files, item lists, command lists and scripts were also tried as Windows and other editors save them, in 108 variants. One was misread in silence: a script whose lines end in carriage returns alone was all `#!` line, and succeeded without running.

## Left as it is

- A stopping peer gives tasks no longer to save than its own `--grace`, even if they asked for more.
