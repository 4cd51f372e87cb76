# The worker's finds and storms, after the fixes

All ran on three cores, which builds and other scripts shared unless it is said.

## The testers' scripts

At 0d140cf53 we ran the 44 scripts of the worker's bugs in 0.9.0: core-1 to 11, ranks-1 to 17, seeds-1 to 4, leans-1, 7, 8 and 9, steward-2, 6, 9 and 11, and peers-2, 3, 5 and 6. All 44 controls held, and so did 42 scripts.

- leans-8 [still shows its bug](bugs/a-job-missed-its-own-last-lines.md), in 25 of 1,200 looks.
- ranks-6 never got its machines in the order that it needs, which proves nothing. It held at 61141a43e.

## The storms

| Storm | Code | Tasks | Verdict |
| --- | --- | --- | --- |
| Core, seed 1, 17 faults | 91522423a | 2,178 | One check broke. A task that was meant to pass its limit of 57 s was stopped then, but had logged nothing for 1.3 s of it, which the checker leaves out. It was not suspended. |
| Core, seed 2, 14 faults | 61141a43e | 2,030 | One check broke twice. Two brief tasks were charged 2.8 s a slot, where 2.5 s is allowed. They had waited 2 s behind other launches of a worker that had just started. |
| The same seed again, with no builds beside it, 13 faults | 61141a43e | 2,479 | Every check held. |
| Ranks, seeds 1 and 2, faults of all peers | Those two | 140 and 168 | Both held. |
| Ranks, faults of stable peers alone | Those two | 140 each | Both held. |

We take both breaks for the known issue that waits for a CPU are charged and count toward a limit. No storm lost a task, a result or a byte.

## Tests that had never failed

`StuckRunsTest` fails if a run with devices writes no note, and if a note never lapses. The gap's case in `KeptRunTest` fails if the mark is not set, and if the next process takes it for a kill.

## What we read, and did not mend

- **Q17.** Without the kernel's log, the review would keep the cells' limits on processes within that of all tasks. But suspended and slowed tasks keep theirs, so each limit would have to be several times lower, in just those containers that have few processes. Blaming the peer for every task that ran during a refusal would end sound long ones. Neither was built, and this host counts processes in cgroup v1.
- **Q19.** A crash in the second after an exit with 129, 137 or 143 is just how a machine's end looks, so running the task again is the safe answer. A job in a step needs its ranks' streams outside the peer.
- **Q44** was not tried.
