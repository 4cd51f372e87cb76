# A sick worker stops swallowing tasks

## The problem

A machine that lacks a mount fails tasks in milliseconds, so it always has free slots. `FailingPeers` and `FailingJobs` judge each job apart, and a job of one task never counts. On 0.8.0, one real worker of seven failed 426 of 600 such jobs in 60 lanes, and the status showed nothing. In the simulator it failed 504. The target was at most 15, with the machine named, and with no way for one team's failing tasks to take a sound machine from the others.

## What was built

| Part | Rule | Where |
| --- | --- | --- |
| Suspicion | Six quick failures in a row, of three teams. | `Sickness` |
| A team | The lane of the task's token, or for the admin the topmost lane. A branch within another is the same team. | `TeamNames` |
| Clearing | A command that began after the first failure succeeds, or runs for twice the longest failure and 1 s. The lanes that failed then do not count until they succeed there. | `Sickness` |
| Track record | Each owner notes how each lane's commands fare on all its shards, and says so in the assignment: they work, they fail anywhere, or it does not know. | `TrackRecords` |
| Trials | Each team that has not failed there gets one, half a second apart. If that lane works elsewhere, the next waits 8 s, which doubles up to 60. Teams that have failed come last. | `Trials` |
| Nobody to blame | A lane that has failed on another worker is not held back while the latest command has failed on over half of the pool's slots. | `TrackRecords` |
| Offers | A suspect's offers name the lanes that it would refuse. That needs level 7, so suspicion does too. | `Occupancy.refusedLanes` |
| A new worker | If its first commands are of three teams, it starts six, until one succeeds or lasts 1 s. | `Sickness.awaitsFirstWitness` |
| `--health-check` | A failed command gives up its slot, and its report waits for a check that begins after it. If that fails, the outcome is `PEER_FAULT`. | `exec.health`, `ProcessRunner.blame` |
| GPUs | A task opens the device files as the peer starts. Until it can, the peer has no free GPU, and still runs other tasks. | `GpuProbe`, `Devices` |

## Numbers

| Failed of 600 | 0.8.0 | An earlier patch | The worker judges alone | With track records |
| --- | --- | --- | --- | --- |
| Real peers, 7 workers of 16 slots | 426, and 333 in another run | 39 | 15 and 13 | 10, in one run on a crowded host |
| Simulated, by the choice of the sick worker | 504 | | 11 | 9 to 15 |

In the simulator, a worker that fell sick under load failed 9 tasks, and two sick workers together 19. One beside a team that fails everywhere failed 11. Beside tasks of an hour, one failed 25 in ten minutes, as each further trial adds a failure. The target is only just met.

With a health check on four real peers, one of which lost its file, all of 100 tasks succeeded, nine of them in a second attempt. The status gave the check's line, and the peer had its full part again 12 s after the mend. With stand-in GPUs, of which one was closed to tasks, none of 60 tasks failed, where 5 or 6 had.

The price is paid when several teams fail everywhere and nothing else runs, so that all workers are suspects. A sound team that then arrives fills the simulated pool after this time:

| Failing teams, with 3,000 tasks in all | 3 | 5 | 8 | 20 | 59 |
| --- | --- | --- | --- | --- | --- |
| The worker judges alone, in seconds | 1.5 | 3.3 | 11 | over 200 | |
| With track records, within | 3 | 8 | 15 | 15 | 32 |

The second row has the stories' bounds, and not the times themselves. The 3,000 failing tasks now end within 20 s. Before, each worker ran one or two a minute.

## Why the worker cannot judge alone

A sick worker among 60 sound teams sees what a sound worker sees among 20 failing teams and one sound one: every team that it tries fails. To spare the first pool it must stop trying, and to serve the second it must go on. We reasoned through these ways of telling it, and built the last two together.

| Evidence | Where it goes wrong |
| --- | --- |
| The lane has failed on another worker | Sickness comes by the rack, and two sick workers vouch for each other. |
| Most workers that lately started something failed it | In a pool of long tasks, the two new sick workers are the only ones that start anything. |
| Report a suspect's failures as its own fault, so that they run again | A false suspicion would run a task twice. |
| The lane works elsewhere | Alone, it leaves failing backlogs at one task a minute for each worker. A success from before a common outage also misleads, so it counts for 30 s only while other workers fail too. |
| Over half of the pool fails, as Envoy caps its ejections | Alone, it lets a trickle of failing teams keep half of the pool under suspicion. |

A later change of timing showed a further hole. One lane's first failure put it at the head of the line, as it had used no time, so it lost 22 tasks before a third team had failed. After six failures, of which one was of a lane that works elsewhere, the lanes that have failed now stand aside for a second. That costs only those lanes, and happens once a minute at most. The same change raised an alert for a sound worker among failing teams, so a suspect is now named only once it has failed such a lane.

With a first pause of 4 s, one of three choices of the sick worker failed 16 tasks, so the pause is 8 s. We gave up one property: a fault of the whole pool now fails the backlog, as in 0.8.0. Only a health check can tell that from failing tasks.

## What failed, and what was passed over

- **Eight failures in three lanes, and any success clears** was the earlier patch. One team can own three lanes. A worker that falls sick under load would also be cleared by each of its older tasks as it ends.
- **Lane and token must both differ.** Only reasoned. A team with a token for each person passes that test, and the admin's 60 lanes never do. The token's lane settles both.
- **A pause of up to ten minutes.** It would also be the time that the pool needs after a fault of all machines. At 60 s, a sick worker fails one or two tasks a minute for as long as nobody mends it.
- **Giving back the tasks of failing teams, with plain offers** (commit "Suspect a worker that fails several teams' commands, and check its health"). Five failing teams left a sixth no slot in 8 s. The guess was that failing lanes won every offer, so offers now name them.
- **That guess was not the cause, or not all of it.** With lanes named, the sixth team still had no slot. The kept turn was then open to any team with under two failures, and five failing teams used it up. Keeping it for teams with none gave the 3.3 s above. Whether the named lanes are still needed was not measured; they also spare each offer a round of grants that come back.
- **Timing a witness from its grant.** One real run failed 12 tasks, and the next, on busier cores, 38. The likely cause is that a cold launch took over a second, and so passed for a command that works. Now only the time after the launch counts, less what was spent waiting for a CPU. The two runs above came after that. The story `aSlowLaunchIsNoSignOfHealth` was not run on the older code.
- **Holding a failed outcome in the worker** until the health check answers. The runner can already free a slot before it reports, so the wait lives there, and the worker only asks `Runner.fit`.
- **Refusing to start a peer whose GPUs are closed** would take its CPUs too, and would not mend itself.

## What is missing, and where to go on

1. **Where no owner knows how a lane fares,** a sick worker fails one task of each team before it slows down.
2. **A machine that is sick for only some teams** is cleared by the others' tasks, and then excuses the failing lanes. So is one whose tasks hang, or spend long fetching an image or files. A pool with under three teams never suspects a worker, nor does one where the admin sends all tasks under one topmost lane. Only `--health-check` helps in these cases.
3. **A worker that falls sick while idle** can fail a task in each slot at once, since only a new one holds back. Suspicion is also forgotten at a restart, and after ten minutes without a failure.
4. **Shares count the slots of a suspect,** and of a peer that fails its check, as they do for a peer that cannot launch. `allot why` does not name the cause. An eviction can still be ordered on a suspect for a task that it then refuses.
5. **The GPU check** has met only stand-in files. It is skipped on a root peer with `--allow-account`, a `--task-user` for a lane, or a local pool's owner, since accounts have different groups. It does not notice that `/dev/nvidia-uvm` is absent, or look at devices of other kinds. One closed GPU withholds all of that peer's.
6. **The fault swarm draws neither** a sick machine with several teams nor a health check. A tester tried real peers with a check that hung, flapped or took 8 s, beside a cancel, a time limit, a drain and a restart, and no result was lost or wrong. A failed task that awaits the check is shown as suspended, and a cancel of it waits for the check too.

The tests are `SickWorkerStoriesTest` and `HealthTest`. Six of the first twelve stories failed before the change. Those on failing teams passed, and guard against the cure.

## The exact rule

These details held when the manual was shortened for 0.9.0.

A machine that lacks a mount fails tasks at once, so its slots are always free, and it could fail a whole backlog. A peer therefore suspects itself once six commands in a row, of three teams or more, have failed within 30 s of their starts. The status names it if those lanes work elsewhere, and it takes single tasks as trials, at intervals that grow to a minute. It is cleared by any command that succeeds, or that runs twice as long as those that failed. If commands fail on over half of the pool, no machine is blamed, and the failing lanes are not held back. A team is the lane of a token, and for the admin's tasks a topmost lane, so one team cannot bring a peer under suspicion. A new peer that is sent several teams' commands starts six, and the rest once one has succeeded or run for a second.

The program runs as the peer's user before the first task, once a minute, and after a task fails, with at least a second between runs. While it fails, or takes over 30 s, the peer starts no task, the status gives the first line of its output, and it is tried again every 10 s. Running tasks go on. A failed task's result waits for the next check, so keep the program quick. If that check fails, the task runs again elsewhere without using a retry, unless it runs at most once.
