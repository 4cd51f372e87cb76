# Judging shares on pools as they are

0.4.0 passed every workload that it shipped with, and failed ordinary ones. On `declared-memory.json` it left 52% of the pool idle, and the run
exited with 0. The judge was at fault in four ways. Due was a share of whatever got done, so idling cost nothing. It ignored labels, widths and
caps. One `needs` or one slow link excused the whole run. And it looked at one window. All figures here are simulated, one seed each, unless they say otherwise.

## Due

Due is now constrained max-min of the live slots (Ghodsi and others, "Choosy", 2013), worked out for every 100 ms.

A flow network would give it, but needs many flows for each of 7,200 steps. Instead all shares rise together down the tree, by the closed form that
was already there, and a bisection finds the total at which some set of slots is full of work that fits nowhere else. That work is frozen and the
rest rises on. A pool with one sort of peer has no such set, and costs what it did. The number of sets can grow exponentially if many labels overlap
in chains; no workload has come near. `DuesTest` compares it with a twin that hands out fiftieths of a slot by augmenting paths.

Widths are only bounded: tasks of 3 slots fit 6 of a peer's 8. Tasks of 4 and 5 slots cannot share such a peer, though the due says that they can.
That shortfall ends up excused, since no room can be found for it.

## What excuses a shortfall

Memory, devices and permits cannot be taken back, so some shortfalls are forced. Three ways of telling them apart were weighed; only the last was built.

- Excuse one task length after a lane wakes. That would excuse ten minutes of anything, wherever tasks last that long.
- Compare with an ideal scheduler. It takes its own path, so in any one window it holds other tasks than the pool did.
- Once a second, rebuild what each peer ran, and ask how much more the lane could have been given there. Runs that should never have started are
  left out of the picture first. What still cannot be had is excused.

A run should not have started if the lane was waiting under its due and the run's own lane was better off. That alone excused 83 of the 94 slots that
a lane lacks in `grabber-memory.json`, as the grabber starts its tasks while the others sleep. Counting a loan to a plain debtor too brought it to 0.02.
The judge keeps two debts for a lane, since it cannot see whose loan held whom up: the most that it may be made to repay, and the least that it must.

## Idle slots

A slot is in hand-over if a task starts on its peer within 100 ms. A hand-over is two replicated writes, and a start on 80 busy machines took 34 ms at the
99th percentile. Beyond that, 1% of ten minutes may go unexplained, which leaves room for a few changes of demand to spread. 0.4.0's least bad memory
workload, `third-memory.json`, reads 3.7%, and its healthy ones read 0. Each group of peers is judged alone, or a few idle GPUs would vanish among plain peers.

## A full CPU

Real peers write their own thread's time on a core, and waiting for one, into their run records, from the kernel's count. So a pool on other machines is
judged like a local one. Three real peers on four cores, given 20 ms tasks, read 84 to 96%, against a threshold of 80%.

## What 0.4.0 scores

It fails 15 of the 16 files that were first put in `real-pools/`. `steady-trickle.json` passes: its fault is how many tasks are stopped, which is a figure and no promise.

| file | the worst window |
| --- | --- |
| `declared-memory` | 52% idle; every backlogged lane 53% short |
| `gpu-only` | 0.40 slots of a due of 8; devices shared |
| `big-peers-wait` | 1.15 of 15.9 |
| `plain-skew` | 37 and 59 of 48 each |
| `caps` | 2.75 of 9.3, with 0.5 excused |
| `grabber-memory` | the grabber has 211 of a due of 55 |
| `many-light-lanes` | 0 of 10.8 |

It passes `whole-memory-wakes.json`, though the waking lane gets nothing. A task that declares a whole peer's memory cannot safely start beside any other, so that is excused.

## Wrong guesses

Each was found by a planted case, a known failure that passed, or a random workload that the new scheduler failed.

- Room was first kept for one borrower to grow to its limit. That excused 7 of the 10 slots that `no-suspend-beside-wide.json` is denied. A borrower can be paused, so it needs none.
- Slots that gather for a wide task were excused as idle, and still counted against the narrow lanes that lacked them. So were a cap's permits.
- A trickle seemed to be passed over whenever the snapshots on both sides of a start found it waiting. Its queue had been empty at the moment itself.
- Leaving out a lane's runs could take it far below its own due, which made room where there was none.
- A lane's `--no-suspend` limit went to its first stream, even if that fitted four slots. One lane was called 667% over its due.
- Lenders within 3% of what memory allows passed, while their borrower failed by 18% for having those same slots. It may now have them, up to the lenders' 5%.

## What it still misses

- It cannot see which peer owns a lane. One full CPU anywhere excuses all lanes with brief tasks that are short, as long as they share their starts by weight.
- Where a shortfall is forced on several lanes, one of them may bear all of it.
- Many lanes that are each due less than one device may all round up, at a large lane's cost.
- A lane that is due a few hundredths of a slot is held to 5% too, which is under one slot-second. On real peers, what others leave in hand-overs may exceed that.
- The reading that credits tasks as they finish is judged in one window only, as the ideal is measured there.
