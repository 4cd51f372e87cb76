# Teaching the swarm ordinary repairs

## The problem

Model testers on real peers found several ways in which plain work on machines halted a pool or gave a false answer. No fault seed had shown them. The swarm started every stopped peer again before it demanded progress, never refounded, and threw away the answers to its stops and cancels.

## What was added

| Part | What it demands | Planted bugs that it catches |
| --- | --- | --- |
| `Repairs.wearDown` | Peers are replaced and stopped for good. The pool must then outlive any loss that its status names as no risk. | The three faults of [kept votes](bugs/stopped-peers-kept-votes-that-nothing-counted.md) |
| `Repairs.refoundTwice` | A pool that has grown between two refounds comes back as one. | [An id from a folder's own history](bugs/second-refound-made-two-pools.md) |
| `StopCheck`, with `PlannedStops.askBehindASplit` | No exit follows a confirmed cancel, and no process goes on without a confirmed request. | [A lost request, and one that comes back](bugs/stops-took-absence-for-success.md) |

Each planted bug is a line or two that brings back the old behaviour. The endings come last and have their own dice. Storms now also stop single hosts and cancel by name, which shifts the seeds that have planned stops.

## What failed

The first `wearDown` drew its pool's size and each step freely. A kept vote matters only at three or seven peers, and only once all that may stop have stopped. After 13 minutes on four shared cores one of the planted bugs had been caught, by seed 179. The ending now grows the pool to those very sizes, and half the time stops all that it may. With the storms left out, each of the four bugs of votes and refounds is caught by one to three of the first 80 seeds.

The two bugs of requests were caught by none of those 80, of which only one has their ending. With that ending in every seed, two and one of eight seeds caught them.

The check of repeated runs also had to learn something. A task that `--task-wait` has ended may now run again though its peer stays, which seed 81 reported as a broken promise.

## Not covered

The refound starts from the folders as they were stopped. It never goes back to older copies, as `CommitCheck` cannot follow a shard back in time. Restores have [a swarm of their own](going-back-in-time.md). `StopCheck` excuses a process that ever had a grant.

## Runs

Seeds 1 to 4,000 passed with these endings, the first 100 on a slightly earlier build. With the storms, the six planted bugs were caught by seeds 21 to 138, which took 513 s on three shared cores. So the seed alone now draws the endings (`RepairEnding`), and the search skips seeds that lack the one that it needs.
