# A command that is ready before its claim

**Problem.** After a claim committed, a start still cost a change of thread, some 40 system calls in the peer, a fork and a change of account. The worker now hears of a task one commit earlier, but nothing of the task may show before that commit.

| option | verdict |
| --- | --- |
| Only choose the cell early | It leaves the fork, and the cgroups to join. |
| A spare process in every idle cell, made before any task is known | Only reasoned about. It hides the same work, but needs a second list of calls for the exec, and holds a process and a range of pids for each cell. |
| **Fork and confine at once, and wait for one byte** | Built. The process waits before it enters its folder or opens an output file. The thread that learns of the commit writes the byte itself. |

The byte comes over the cell's own connection, so a peer that dies closes it, and the process ends. A process that is killed before it reads its byte would leave it for the next list, so that cell is dropped.

## Figures

`StartBenchmark 300` at cc208347, on four idle cores with a balancer of their own, three runs. Times are in ms, from the call until Bash's first statement; most of what is left is Bash's own start.

| | median | p90 | p99 |
| --- | --- | --- | --- |
| Idle cores, started at once | 2.6 to 2.7 | 3.1 to 3.2 | 4.3 to 5.0 |
| Idle cores, prepared | 1.6 to 1.8 | 2.1 | 2.3 to 2.5 |
| A task computes on every core, started at once | 2.8 to 3.2 | 6.8 to 8.7 | 13 to 19 |
| The same, prepared | 1.8 to 2.0 | 2.4 to 2.7 | 9 to 11 |

## A loser

Linux lets a waking thread take a core at once only from one with a longer slice. So cc208347 gave each task a slice a few nanoseconds shorter than all older ones'. Without it, the last row was 1.8 to 2.1, 2.2 to 2.9 and 8 to 11: no gain, and it is gone. Idle groups did not shorten that tail either.
