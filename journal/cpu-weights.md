# A CPU weight for each task

**Problem.** Tasks ran at nice 19 in one group, so the CPU went by threads: a team that was due 75% got 48% beside tasks of 16 processes.
And a borrower is now slowed where it was frozen. Three things are wanted at once:

- A task at full speed takes at most 10% longer than alone.
- Slowed tasks share the rest by slots times speed, and use what others leave idle.
- Threads take nothing from others, whichever side is slowed.

The figures are cores for each task, on 4 cores, from single runs of 3 to 8 s. *Wide* means 16 processes in one slot.

## Fixed weights cannot do it

A script set `cpu.shares` on Linux 7.3 with cgroup v1, and has no commit. A task at full speed weighed P, and a slowed one its speed.

| mix | P = 1 | P = 4 | P = 16 |
| --- | --- | --- | --- |
| 3 at full speed, beside 4 at 0.25: the three | 0.50, 0.50, 0.80 | 0.94 to 0.99 | 0.99 to 1.00 |
| 1 at full speed, beside 4 at 0.75: the one | 0.59 or 1.00 | 0.84 | 0.99 |
| The four beside it | 0.40 to 1.00 | 0.16 to 1.00 | 0.60 to 0.99 |
| 1 wide at full speed, beside 4 at 0.75: the wide one | 0.97 | 2.38 | 3.35 |
| 1 wide beside 3 plain, all at full speed: the wide one | 1.43 | the same | the same |

Linux honours weights within a core, and moves a task only if that evens out the cores' loads by a good margin. So a full-speed task needs a large P to keep its core,
and with a large P a wide one takes everything. Equal tasks stay unequal for as long as they run. I had expected one ratio near 100 to be the whole answer.

| option | verdict |
| --- | --- |
| A quota on full-speed tasks while any task is slowed | Only reasoned about. Cores would idle beside borrowers that sleep, and slowed tasks would stay unequal. |
| Pin each task to cores | Only reasoned about. Programs size their pools by the cores that they see, and could not use idle ones. |
| **Weights that follow what each task has had** | Chosen. |

## What was built

Ten times a second, and sooner at first, the peer reads a task's CPU time and counts its runnable threads. That takes one walk of its processes in `/proc`.

- A task at full speed has P = 32 while it asks for no more than its slots. Once it uses or wants more, it has P = 1.
- Any other task's weight is multiplied by between a third and 3, by how far it is ahead of its due or behind it. That also makes the kernel move it.
- A task has full weight in its first 10 ms and when it is killed. It joins its cgroup under a lock of the whole kernel, and should not be starved there. That was reasoned, not seen.
- A look is dated by its end, and its length is allowed for. Dated by its start, one slow look could make a plain task seem to use several cores.

`SpeedBenchmark` ran in an emulated machine with cgroup v2, where the emulated peer itself takes 6 to 15% of the CPU, and on Linux 7.3 with v1 on a shared machine.

| mix | v2, Linux 6.1 | v2, Linux 6.12 | v1, Linux 7.3 | no cgroups, Linux 6.12 |
| --- | --- | --- | --- | --- |
| Four tasks with the cores to themselves | 0.93-0.95 | 0.90-0.92 | 0.94-1.01 | 0.89-0.91 |
| 3 plain beside 1 wide: the plain ones' part | 74% | 75% | 73% | 18% |
| 1 at full speed; 4 at 0.75 | 0.96; 0.66-0.72 | 0.98; 0.63-0.68 | 1.00; 0.56-0.99 | 0.67; 0.69-0.74 |
| 3 at full speed; 4 at 0.25 | 0.85-0.97; 0.22-0.25 | 0.84-0.91; 0.21-0.23 | 0.93-0.99; 0.22-0.27 | 0.49-0.52; 0.43-0.57 |
| 3 at full speed; 4 wide at 0.25 | 0.87-0.91; 0.23-0.25 | 0.81-0.84; 0.24-0.25 | 0.94-0.97; 0.23-0.25 | 0.06-0.09; 0.75-0.91 |
| 4 at 0.75 beside 1 wide at full speed: their part | 75% | 69% | 70% | 21% |
| 4 at 0.75 beside 4 wide at 0.25: their part | 75% | 70% | 65% | 9% |

The last two rows miss 72% in two columns. Those runs shared their cores with other load, and there was no quiet machine to repeat them on.

## The weight of all tasks together

Their parent group competes with the peer's threads. I first gave it what the tasks had at nice 19, and raised the peer's own weight besides.
Then the peer's load was all that the kernel's balancer saw, and two full-speed tasks shared one core for a whole run.

| shares for each core; the peer's | 3 at full speed beside 4 at 0.25: Linux 6.1 | Linux 6.12 | the peer's wait for a CPU there, ms |
| --- | --- | --- | --- |
| 15; 4,096 | 0.81-0.83 | 0.70-0.78 | 0.07-0.39 |
| 15; 1,024 | 0.83-0.86 | | |
| 64; 1,024 | | 0.77-0.84 | 0.15-0.47 |
| 128; 4,096 | | 0.77-0.82 | 0.24-0.55 |
| **128; 1,024** | 0.85-0.97 | 0.84-0.91 | 0.22-1.13 |
| 1,024; 1,024, with tasks at nice 0 | 0.92-0.99 | | |
| Nice 19 alone | | | 0.08-0.63 |

The wait is the mean for a thread that works 1 ms in every 20, across all mixes. So the peer waits up to half a millisecond longer for each turn than under nice 19.
A pool's start wait among busy tasks was not measured again.

## The cost of a launch

Both builds ran in one JVM, in 40 alternating rounds on 4 cores. Separate runs of `LaunchBenchmark` differed by a third among themselves, and showed nothing.

| | before | after | after, with no CPU group |
| --- | --- | --- | --- |
| `/bin/true` a second | 2,757 | 2,594 | 2,673 |
| One at a time, median, ms | 1.55 | 1.66 | 1.51 |

## Time kept from a CPU

The time limit leaves it out, so it must be right for a shell script too.

| source | verdict |
| --- | --- |
| Each thread's `schedstat` | It vanishes with a brief process, and shows a wait only once that is over. |
| The cgroup's `cpu.pressure` | Not in v1, off in some kernels, and a wide task always waits. |
| **Runnable threads at each look, less the CPU time used** | Chosen. It is an estimate, but exact for a task that always computes or always sleeps. |

In the benchmark, the time kept and the CPU time of a slowed task add up to within a few percent of the run. A task that computes half the time and never waits gains under 5%.

## Two lenders on one core

**Problem.** With those weights, a task within its sure share still took 4 to 49% longer beside borrowers. We had blamed other load, but 12 idle cores gave up to 33%.
The black box counts the work in CPU time, so shared hardware threads cannot be the cause. A script that started three lenders beside four borrowers found some with 0.39 of a core for a whole second:
Linux had put two on one core. A core that runs only borrowers looks busy, so a waking task does not go there, and the balancer visits it 16 times less often than an idle one.

| option | the worst of 12 lenders, in cores, beside plain and wide borrowers; one run, on a loaded machine |
| --- | --- |
| Weights alone | 0.39, 0.41 |
| `SCHED_IDLE` for each borrower's threads. A peer that is not root could not undo it. | 0.75, 0.74 |
| `cpu.idle` on the borrower's group. It then has no weight, so speeds mean nothing. | 0.81, 0.99 |
| **An idle group inside the weighted one** | 0.91, 0.78 |

The inner group is idle whenever its task is not preferred. On v2 the limits lie on the inner group too, as programs look for them in their own. They first lay outside, which a test under v2 showed.

| `blackbox/run sure-share-keeps-pace` on idle cores, three runs: the slowest task's loss | c03224a8 | cc208347 |
| --- | --- | --- |
| 9 lenders beside 12 borrowers | 27, 13, 33% | 15, 5, 8% |
| 3 lenders beside 12 borrowers | 32, 4, 7% | 1, 1, 0% |

One of six still misses 10%. Those peers are pinned to part of a machine, whose idle rest makes every used core look overloaded to the balancer. On four cores with a balancer of their own, `SpeedBenchmark` gave lenders 0.90 to 1.00 before and 0.92 to 1.00 after, in three runs.
Borrowers became more even there: four plain tasks at 0.75, beside four wide ones at 0.25, got 0.62 to 0.74 before and 0.68 to 0.72 after.

The client outside the pool got its lock after 8.2 s before and 34.4 s after, in one run each, and after 19.9 s on a loaded machine. Neither idle run left a record. Over 30 s is what follows when four of the nine lenders land on the holder's peer, which a log of another scenario showed, so we suspect their placement among peers.

## Cheaper looks

A walk of `/proc` costs as much as a launch, and under a flood many a `/bin/true` lives to see its first look. With 256 sleeping commands on four cores, looks took a quarter of the machine.
CPU time now comes from the cgroup's `cpu.stat`. Only a task that is not preferred, or has more than two threads for each slot, is walked to count the runnable ones.

## Peers that share cores

At first each had a parent group of the same weight, so a full-speed task was only level with a neighbour's slowed one. They [now share one](bugs/borrower-takes-a-neighbours-cpu.md).

## Peers that share cores

These details held when the manual was shortened for 0.9.0.

Each task has a CPU cgroup that is weighted by its slots and speed. All tasks together weigh little and run at nice 19, so the peer answers promptly even with a slot for every core. Other programs in the peer's cgroup also come before tasks. Use `CPUWeight=` to weigh the unit against other services.

Under cgroup v1, peers that have the same cores and key file, as under `allot up`, weigh their tasks together as one peer would. The kernel applies weights within each core, so two borrowers of one speed can get quite different parts of the CPU.
