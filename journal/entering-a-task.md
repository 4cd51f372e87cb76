# One way to start a process in a running task

**The problem.** Nobody could look inside a running task. A model that did three users' work beside real Slurm missed `srun --pty`, `srun --jobid` and `salloc`, and could not see a task's memory until it had ended. Steps are 250 lines of shell that keep their state where the job's script can change it, and a task on several machines will need to start ranks elsewhere. All of these want one operation: start a further process in a task's cell, and pass on its streams.

## The parts, in the order of a call

| Step | Code |
| --- | --- |
| The client posts to any peer, and asks for an upgrade | `AllotClient.exec`, `UpgradedConnection`, `ExecRoutes` |
| That peer asks the worker for a ticket, and commits the audit entry | `EntryCalls`, `RunControls.admit`, `Entrance` |
| It dials the worker, shows the ticket, answers 101, and from then on copies bytes | `StreamLinks`, `Splice` |
| The worker reads frames, and starts the command at the client's first one | `ExecFrame`, `ExecSession`, `EnteredCommand` |
| A keeper process joins the cell, and forks the command | `Keeper`, `Confinement.visit`, `Command.further` |
| The client copies streams, signals and the window's size | `RemoteCommand`, and `terminal` in `allot-client` |

## Who forks the command

Only the last option was built.

| Option | Outcome |
| --- | --- |
| The cell's first process | It is in one long list of calls while a task runs, and would have to take further lists there. It would also inherit the command's orphans, and they would fail the task as leftovers. |
| A process outside, as `nsenter` does | Orphans never leave their PID namespace, so they still go to the first process. |
| **A keeper inside the cell's namespaces** | A proxy from the zygote joins them, forks once and ends. Its child is a subreaper, so it knows the command's whole tree and CPU time in each mode of isolation. `CLONE_PARENT` gives it to the zygote, which reaps it and takes it along. The machine code and `Spawn`'s list did not change. |

What follows from it:

- The command is confined by the same method as the task's own, `Cell.confine`. A test compares the two processes' accounts, capabilities, cgroups, namespaces, variables and descriptors. Being in the task's cgroups gives it the limits, the GPU filter and the lease. Where there are none, `CellProcesses.list` includes it.
- An image's root is built again, and not joined, so nothing rests on a mount namespace that the task can influence. `/tmp` and the scratch folder are the same.
- Landlock's rules are made again, from the *present* plan. They allow whatever lies beside a secret, so the cell's old plan would open a secret that has appeared since. `pidfd_getfd` could copy the first process's rules, but needs a right to trace, which containers often withhold. The command is in a domain of its own, and cannot signal the task.
- A cell that was entered is never used again.
- **A wrong first draft** shared the keeper's memory with its child, as `Spawn` does, so that one reply shows both. That is safe only in an empty cell. Here the task is running, and under an ordinary user's peer it could trace the child between `capset` and `exec`, and so write into a keeper that still has its capabilities. This was found by reading. The child now has its own memory, and replies by itself if it fails.

## How the bytes travel

Workers will stop serving HTTP, so the stream must use the port for peers.

| Option | Outcome |
| --- | --- |
| Messages of the protocol | Every byte would cross the protocol thread of two to four peers. Messages may be dropped, so it would need its own resending. Not built. |
| Long polls over HTTP | They outlast the called peer, but need the same messages behind them, and only a timeout tells that a client has died. Not built. |
| WebSocket | The page could use it, and some load balancers pass nothing else. The JDK's client for it is `HttpClient`, which doubles a command's start. Not built, but each frame would fit one message. |
| **An HTTP upgrade, and a connection of its own to the worker** | Chosen. ALPN tells it from a link, on the same port and with the same keys. TCP gives the back-pressure, and a killed client is a closed socket. |

- **Input has credit, and output has none.** With TCP alone, a command that reads nothing would keep a signal, and the client's death, stuck behind its input.
- **Nothing runs until the client's first frame,** so the usual retries over several peers cannot run a command twice. They can leave two audit entries.
- **A signal could overtake the news of the start.** The client ends itself at a signal if the command has not begun, and under load it did so for a command that had. It now waits 2 s for that news.
- **The audit entry is committed first,** unlike a signal's. So a task cannot be entered while its shard cannot commit. That was seen with one of three stable peers killed.
- **The worker never closes first,** as a close with unread bytes resets the connection and loses the last output.
- **Who may enter.** The command can read the task's secrets. Tokens with no account share a lane's identity but not each other's variables, so there only the sending token may. The called peer judges the token again every 5 s.

## Numbers

Six peers, the client and the tasks shared four cores of a 32-core VM at a load of 30 to 55, over HTTPS, from a stable peer to a worker. So these are upper bounds, and nothing was tuned.

| What | Result |
| --- | --- |
| `true`, from a running Python program, with both handshakes and the audit entry | 47 ms at the median of 50 |
| Sixteen of those at once | 116 to 323 ms in 30 rounds, and 193 ms at the median |
| `allot exec -- true`, against `allot task` | 0.43 s against 0.34 s |
| Sixteen `allot exec` at once | 3.5 s, nearly all of it starting JVMs |
| 2 GB of output, and of input | 164 and 261 MB/s |
| The worker's open descriptors before and after 530 entries | 205 and 206 |

Also tried by script on that pool: bash with job control, `top`, `pdb` and a resized window, on a root worker and on an ordinary user's; nginx with and without the upgrade; a kill of the called peer and of the worker; and a stopped client, whose command was killed after 65 s while an idle one went on.

## A running task's use

`GET /v1/tasks/{id}` asks the worker, unless the caller waits for a result. The figures are those that supervision takes anyway. A silent worker costs 0.5 s and the figures, but never the answer. Listings have none, as workflow tools poll them, and each page could ask a thousand workers. So `allot queue` reads its first 200 running tasks one by one, and `sacct -j` its first 32.

## Slurm's interactive commands

`srun --jobid` enters the job and calls the job's own `srun` there, so it is a step like any other. `srun --pty` and `salloc` send a job that only waits (`hold.sh`). Their entered command holds a lock, and leaves the job's exit code in a file. A minute without the lock ends the job. `salloc` enters again after a broken connection, and its job was still held 75 s after the called peer was killed. None of it was compared with a recording of Slurm's own commands.

## What is missing, and where to go on

1. **Steps inside a job** now use this operation too. [Their own entry](steps-in-the-peer.md) says how, and why they do not go through the pool.
2. **Ranks on other machines** can use tickets as they are, if a connection that breaks may end the task. `EnterRun` will need the rank.
3. **When workers lose the pool key,** `EnterRun` must be taken only from stable peers, as it names its caller. `RunEntered` gives the address to dial and the lane to audit on the worker's word, so take both from the view and the shard then. A stream needs no further gate, since it can do nothing without a ticket.
4. **The called peer must reach the worker directly.** Messages can go through a third peer, and streams cannot. The client tries its other URLs.
5. **A stream [first outlasted a retired pool key](bugs/a-stream-outlasted-a-retired-key.md).** It does not outlast a restart of the worker. If tasks come to be adopted after a restart, keepers must be killed then, as their parent is the old zygote.
6. Python has the fields of a task's use, but no `exec`, and its benchmark has no row for that.
7. The simulator has no processes, so the swarm never draws an entry. `DrawnEntriesTest` draws them on real ones. Pure cgroup v2, ARM64, GPUs and an entry into a fork server were not tried.
8. Cells share the host's `/dev/pts`. An instance for each cell would keep tasks of one account from each other's terminals.

## Limits of a command inside a task

These details held when the manual was shortened for 0.9.0.

`allot signal USR1 ID` signals a running task. `--warn-signal USR1 --warn-before 5m` has its peer do so 5 minutes before its time limit, or half way if the limit is no longer than that. A suspended task gets the signal when it goes on. `--to` and `--warn-to` choose the processes:

`allot requeue ID` stops a task that was sent with `--requeueable`, as a cancel would, and lets it start again under the same id. So a task that has a token can save its work at the warning, and then requeue itself. The stopped attempt is charged, and counts against `--retries`. A task cannot be requeued from its 1,000th attempt on.

The command has the task's account, variables, working folder, image and devices, and sees its processes. It gets your input and your SIGINT, SIGTERM, SIGHUP and SIGUSR1. `allot exec` exits with its code, or with 125 if it could not be started or its task ended first.

- **It is part of the task.** It is slowed, suspended and signalled with the task, and counts toward the task's limits. So a command that passes the memory limit fails the task.
- **It leaves nothing.** What it has started is killed when it ends. It is killed when the task ends, when its connection breaks, or after 60 s with no sign of its client. So it also ends if the peer that you called stops.
- **It can read the task's secrets.** So it takes the token that sent the task, another token with the same account, or the admin's. It ends within 5 s of its token. The audit log has its words before it starts.

A task takes as many such commands at once as it has slots, and 64 more.
