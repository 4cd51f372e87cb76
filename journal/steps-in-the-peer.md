# The peer runs a job's steps

**The problem.** `srun` in a job started a JVM, under one lock, only to print 250 lines of shell, which then ran the ranks. Sixteen steps at once took 3.2 s, where Slurm takes 0.1 s. That shell kept the job's size and its steps' turns in variables and files that the script can change, so Snakemake 9, which removes the `SLURM_` variables, ran no job. Nobody knew the steps afterwards, and shell could never start a rank on another machine.

## Who talks to the peer

Only the last option was built. The others were judged by reading and arithmetic.

| Option | Verdict |
| --- | --- |
| Keep the shell, and cache the JVM's answer | About 0.5 s, with every other fault left. |
| [`allot exec`](entering-a-task.md), through the pool | A step would need a token and a commit, and die with the peer that it called. |
| A JVM on a socket in the cell | Sixteen JVMs are over a second on four cores, and each holds some 50 MB of the job's memory for the step's life. |
| Bash on named pipes | Bash cannot open a Unix socket. Root would open paths that the job controls, and the copying and the signals would be shell again. |
| **A proxy that the job starts itself** | Chosen. The launcher's [program of a few pages](launching-commands.md) gets a first list that connects to the cell's socket, and sends its arguments and variables. Its machine code did not change. |

So a step has four parts:

| Part | Code |
| --- | --- |
| The peer writes the program and a socket into the cell of each Slurm job | `JobSteps`, `SrunProgram` |
| The peer reads the options, against the variables that the job began with | `StepRequest`, `StepPlanner`, `StepPlan` |
| It waits for a turn, and enters each rank as `allot exec` would | `StepTurns`, `RunningStep`, `Entrance.enterRank` |
| The program opens the files, writes the output, and reports signals | `SrunProcess`, `StepOutput` |

- **The peer never reads or writes a user's file.** Root's writes would pass quotas, and go on while the job is frozen. The output comes back to a child of `srun`, in frames of whole lines of up to 4 KiB, which a pipe keeps whole beside other steps'.
- **A secret in the program's file admits the caller.** Landlock does not stop a connection to a socket, and under an ordinary user's peer all lanes share an account. The caller's pid would not do, as a pid can be used again.
- **Texts are bytes.** A step's arguments, variables and folder need not be UTF-8, so the peer reads them as Latin-1.
- **A lone rank gets `srun`'s own input.** Slurm reads it ahead, so that `while read; do srun ...; done <list` runs one line. The shell code did not, and a change would have skipped work in silence. Several ranks do get it read ahead.
- **A signal to the whole job must reach a rank once.** The shell waited half a second to see whether a witness had it too. The peer now counts its own broadcasts, for each rank from its start. A first draft counted for each step, and a rank that began just after a SIGTERM would have missed it.
- **A few lines of shell remain** (`rank.sh`), for the limits, the folder and `SLURM_TASK_PID`. A list of calls cannot write a number as text.
- **Nothing that a job sends may stop its peer.** Calls, ranks and the bytes held for them are bounded, and an exception in the parser ends only that call.

## A script's own output

`echo >/dev/stderr` in a script emptied its output file. The task's `stdout` option could not be used, as `%N` and an element's `%j` are known only on the peer. A `cat` started by the job's shell would be killed with the leftovers, and its failure would go untold. So the shell opens the files as before, and its last `exec` goes through the same program, which forks the [same relays](output-files-behind-a-pipe.md) and then becomes the script.

## Numbers

Three peers and the job shared four cores of a 32-core VM, whose load was 85 to 125. 0.8.0 and this ran in turn, two or three times, and the counts of lines and bytes were checked. So these are upper bounds, with much noise.

| In a job | 0.8.0 | Now |
| --- | --- | --- |
| Sixteen steps at once (9 runs) | 4.5 to 8.5 s | 81 to 341 ms, and 178 at the median |
| `srun -n1 true` (9 runs) | 288 to 776 ms | 11 to 41 ms |
| One step of 16 ranks | 532 to 1,548 ms | 58 to 115 ms |
| Ten million short lines from two ranks | 5.9 to 14.4 s | 0.4 to 0.7 s |
| 256 MiB from one rank | 0.7 to 2.1 s | 1.1 to 1.4 s |
| An array of 300 that print one line, on warm peers (6 runs) | 3.1 to 5.5 s | 4.2 to 5.7 s |
| The peers' CPU time for that array | 4.3 to 7.3 s | 7.4 to 9.7 s |

- **The first draft looked at each byte,** and cut all output into frames of 4 KiB. It took 1.5 to 3.2 s for the 256 MiB, and 1.1 to 1.3 s for the lines. Looking only near each frame's end, and sending a longer line in frames of 64 KiB, gave the figures above.
- **Every Slurm job pays,** about 8 ms of the peer's CPU here, for the program, the socket and the relay. Those 300 jobs also used 25 to 50 cells, where they had used 12 to 35. At a load of about 50, the last two of five such arrays took the peers 4.5 s each, against 3.1 and 3.2 s, which is 4.5 ms a job. In a profile, building the program had 4% of the Java samples and serving the relay 8%, so no small change removes it. A cell could keep its program and socket from one job to the next.
- **`srun` outside a job now gets the optimising compiler,** for AES. Over HTTPS, at a load of 125 to 240, 256 MiB took 4.9 to 11.5 s with it, and 8.4 to 14.9 s without. It was faster in each of four pairs. 1 GiB took 14.4 and 15.0 s, and `allot submit --wait` 12.6 and 16.9 s. The target of 7 s was not shown, and needs a quiet machine.

Also tried by script: an ordinary user's peer, 300 steps at once, 200 ranks, and mixed releases. The commands of 0.8.0 work on these peers.

## What the drawn test found

`DrawnEntriesTest` draws steps and entries against a finish, an early end of the script, a kill, a SIGTERM, the peer's stop, a suspension and a lapse of the lease, which is what parks a task, in three modes of isolation. Its first run found that an entered command got 137, and not 125, when it was killed with a script's leftovers.

## What a tester found

A model that had not written this used it on real peers, with terminals, signals, stopped peers, a full disk, an image and a roll from 0.8.0. Three things were wrong.

- **The manual's upgrade failed running jobs.** It moves the link to the new release first, and the old peer then waits for its jobs. Their next `srun` called the new release, which refused a peer of 0.8.0. So the shell code is back, for a job whose peer names no program. Calling the old release would have been shorter, but a cell cannot see where that lies. Telling operators to move the link last would not serve an installation that machines share.
- **A data folder that is mounted `noexec` had no steps,** where 0.8.0 had them. The shell now runs an unlinked copy from `/dev/shm`, which is the cell's own where there are namespaces, or else from `/tmp` or `/var/tmp`. A step then took 50 ms. A memory file that the job inherits would be lost wherever a program closes its descriptors, as Python's `subprocess` does.
- **The audit log never had the command of `srun --jobid`, `--pty` or `salloc`.** The shell code before it filled the entry's 400 characters. That code now travels in a variable.

## Costs, and where to go on

1. **A step needs its peer's process.** Its output waits while the peer is stopped, and it cannot outlast a restart. The shell code could.
2. **`ShellStep` and `step.sh` served only peers of level 6,** and went with that level.
3. **Under Landlock alone, each rank is in a domain of its own,** so ranks cannot signal or trace each other or the script.
4. **Ranks on other machines.** `RunningStep` knows a rank only by `EnteredCommand`'s methods and its listener, and those are the frames of `ExecFrame`. A remote rank needs that pair as an interface, a ticket from the member's worker, and `AsRank` in `EnterRun`. Its input must be copied, as that of several ranks is.
5. **Workers with no pool key** need nothing new, since a step uses no token, API or message.
6. A step inside a step gets a signal for steps twice. Steps share the job's meter, so none has a `MaxRSS` of its own.
