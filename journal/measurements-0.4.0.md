# The measurements of 0.4.0

These are all the runs behind the figures of 0.4.0, with their commits, their targets and 0.3.0 beside them. [Performance](../docs/performance.md) has the current figures.

Every run had default settings, three synced copies and TLS between peers. None broke a promise that its checker judges, except where a share error over 5% is given. [Workloads](../docs/workloads.md) defines each figure.
Peers were real processes unless a section says otherwise. Their tasks sleep, unless they are said to compute or are commands.

Figures on one machine come from virtual machines with 32 AMD EPYC cores, 125 GiB, one ext4 disk and JDK 25. They were otherwise idle, but their speed drifts.
A figure that is marked *0.3.0* was measured on that release or shortly before it, and not since.

## The main job

```sh
./allot bench workloads/main-job.json --json          # 32 peers of 100 slots, 60 teams, a full pool
./allot bench workloads/main-job-kills.json --json    # the same, with a kill every 10 s
```

The two builds ran in turn. The window was cut to 16 s, so peers were cold; [the journal](cpu-for-a-task.md) has the method and a profile.

| | `8d7bdfa` | 0.3.0 | target |
| --- | --- | --- | --- |
| Start wait, p99 | 12.7, 12.5, 14.1 ms | 13.3, 12.9, 13.8 ms | 10 ms: **missed** |
| Start wait, median | 6.1, 6.9, 7.0 ms | 6.2, 5.7, 5.9 ms | |
| Utilisation | 99.95% | 98.8% | 98%: met |

With kills (*0.3.0*), the p99 was 17 to 18 ms, the longest wait for an acknowledgement 0.3 s, and the worst share error among lanes due 20 slots 2.7%. [The journal](write-path.md) has the stages of a start.

## Taking slots back

Each is `./allot bench workloads/NAME.json`. [Simulated](#simulated) has the other workloads of this kind.

| workload | commit | result | target |
| --- | --- | --- | --- |
| `morning-compute`, one run on a crowded machine | `b31bf74` | share error 0.27%; utilisation 99.91% | 1% and 99%: met |
| `grabber-compute`, the same | `b31bf74` | share error 0.04%; utilisation 99.75% | 2% and 99%: met |
| `small-pool`, four runs | `8f2ee6f` | p99 11.7, 10.9, 10.9, 10.1 ms; median 4.7 to 5.1 | 10 ms: **missed** |
| `real-jobs` on 32 peers, one run | `8f2ee6f` | p99 37 ms; median 11 | 30 ms: **missed** |

The last two ran all at once on one machine and one disk. Most of their wait comes before a task is stored: the p99 of the acknowledgement alone was 11 to 12 ms, and 27 ms.

## Throughput

```sh
./allot bench workloads/short-tasks.json --json    # 8 peers of 1,600 slots, 50 ms tasks
./allot bench workloads/one-lane.json --json       # 8 peers of 400 slots, one team wakes
```

| `short-tasks`, with a window of 9 s | `26ef3a3` | 0.3.0, on another machine | target |
| --- | --- | --- | --- |
| Tasks a second | 131,200, 136,200, 137,100 | 99,900, 109,800, 95,400 | 100,000: met |
| All peers' CPU for a task | 0.099, 0.091, 0.092 ms | 0.119, 0.110, 0.124 ms | 0.06 ms: **missed** |
| Worst share error | 4.9, 8.8, 7.1% | | The promise is for 10 minutes, which was not run. |

The slots could finish 256,000 tasks a second, so the peers set the pace here, and many slots idle. `one-lane` (*0.3.0*) ran 53,000 to 57,000 a second.

Tasks that do nothing ran at 54,000 to 65,000 a second on 16 cores, and at 23,000 to 25,000 on a new pool. That **misses** twice RabbitMQ's 50,000 to 53,000.

## Under overload

Three peers on six cores, sent ten times what they can run, finished 97, 110, 116 and 88% of their rate near capacity; the target is 90%. They answered every request within 1.7 s ([the journal](overload.md#real-peers)).

## Ten million waiting

This section is of *0.3.0*. `./allot bench workloads/deep-backlog.json` adds them to the main job. In one run, other lanes' start wait had a median of 2.3 ms and a p99 of 4.9, share error was 0.6%, and the largest peer had 377 MB resident.
Its warm-up is ten times that of the main job, so its peers are warmer.

The table is from `./allot up --peers 5 --slots 100` at `c2c9f5a`, filled by ten `./allot submit --array 0-999999`, on 8 shared cores. One run each; the deep one had the quieter machine, so it shows only that nothing got much worse.

| | 56,000 waiting | 10 million |
| --- | --- | --- |
| Live heap of a peer | 12 to 13 MB | 13 to 18 MB |
| Another lane's start wait, median and p99 | 8, 20 ms | 2, 8 ms |
| One peer killed: longest wait for an acknowledgement | 0.07, 0.18 s | 0.13, 0.03 s |
| That peer ready again | 2.3, 2.2 s | 1.8, 1.7 s |
| Its copies whole again | 3, 3 s | 59, 47 s |
| All peers killed, until tasks finish again | 4.6, 3.5 s | 3.7, 3.8 s |
| `allot status`, `allot job list` | 0.19, 0.26 s | 0.13, 0.17 s |

A million tasks go in with one command in 21 to 32 s. Cancelling 150,000 takes 2.2 to 2.4 s, and another lane's p99 is meanwhile 23 to 26 ms instead of 16. [Floods](noisy-neighbours.md) raise it to between 28 and 71 ms.

## Real commands

```sh
taskset -c 16-31 ./allot up --peers 4 --slots 16
taskset -c 16-31 ./allot bench-commands
time ./allot submit --lane batch -- true
```

The benchmark sends 300 single commands, two bursts of 20,000 `/bin/true`, and 300 single commands again. Start wait runs from just
before the client sends a command to the time that the command itself prints. The peers ran as root, isolating with namespaces.

| 16 quiet cores, one run, shortly before `44fae81` | new pool | warm pool | target |
| --- | --- | --- | --- |
| Tasks a second, from two lanes | 1,939 | 7,280 | |
| Start wait, median and p99 | 8.5, 47 ms | 5.6, 8.8 ms | p99 15 ms: met once warm, **missed on a new pool** |

The same build ran one lane's commands in turn with Valkey, which had three synced copies and a bare C worker, and is near the floor.

| | allot | Valkey | target |
| --- | --- | --- | --- |
| `/bin/true` a second, first burst of 30,000 | 7,809, 8,621, 8,133 | 10,532, 11,499, 10,794 | 0.8 of Valkey: **missed** at 0.75; a fourth burst reached 0.87 |
| Slots busy with 50 ms commands | 95.7, 96.2, 96.1% | 95.9% | 95%: met |
| Idle start wait, median | 5.0, 4.6, 5.2 ms | 1.9 ms | 1.5 times Valkey: **missed** |

On a crowded machine, two lanes of brief commands run several times slower than one ([the journal](brief-commands.md)). `./allot submit` took 220 ms at the median, at `112b453`.

## Clients

Five peers over HTTPS on a crowded machine (*0.3.0*), so these are rough.

| | Python, `1cb6397` | Java, `3368162` |
| --- | --- | --- |
| Submit one task, median | 3.7, 3.6, 3.9 ms | 7.4, 5.0 ms |
| Read one task, median | 1.8, 0.5, 1.4 ms | 1.0, 1.2 ms |
| Submit 100,000, a second | 37,300, 32,200, 34,100 | 33,400, 56,800 |
| Read 101,000 results, a second | 51,500, 53,500, 51,100 | 121,000, 119,100 |

## An idle peer

A peer with no replica, in its sixth and seventh idle minutes (*0.3.0*), took 0.37 to 0.43% of a core, which meets the target of 0.5%. It had 119 to 120 MiB resident, which **misses** 100 MB;
with shared files divided among the peers it is 71 to 73. [JVM flags](jvm-flags.md) says what that buys.
[Membership](#membership-simulated) has simulated links and bytes at 40, 400 and 4,000 peers.

## Faults on 400 real peers

This section is of *0.3.0*: one run each of `./allot bench workloads/NAME.json` on one machine, which they nearly fill. No task was lost, or started twice without cause.

| | commit | worst share error | utilisation | |
| --- | --- | --- | --- | --- |
| `stale-demand` | `15e1f48` | 1.3% | 98.5% | p99 start wait 22 ms |
| `stranded-budget` | `7cfe25d` | 0.11% | 97.4% | Allowance back 16.3 s after the fault, and 1.1 s after the removal; p99 start wait 100 ms |
| `churn` | `7cfe25d` | 0.14% | 96.0% | No task ran twice; p99 start wait 111 ms |
| `split` | `7cfe25d` | 4.9% | 89.7% | Nothing overspent; longest stall 12 s; 8,291 refused keys were given up |

When a busy owner dies, its lanes accept and start work again after 0.4 s if it was killed, and 1.5 s if it fell silent (`blackbox/run owner-killed owner-vanishes`). The target is 3 s.
With five peers, the load and four busy loops on two cores, at `111434b`, it took 2.2 to 3.7 s and 3.1 to 4.6 s, which **misses** it ([the journal](starved-or-stopped.md#failover-on-starved-cores)).

## Separate machines

Virtual machines with AMD EPYC cores, whose speed varies by up to a factor of two. Their traffic is tunnelled on the same cores. `allot bench FILE --url-file urls.txt` drove them.
[The journal](real-machines.md) has the method, an earlier run on 844 machines, and what each fault did.

### Every slot computing

`busy-machines.json` on 80 machines of 4 cores, at about `8315e11`, from 90 to 150 s into a new pool's load; one run of each kind. [The journal](slow-machines.md) has the stages, and the slower minute before.
On the loaded machines a round trip took 2.3 ms, a sync 1.7 and an exec 2.3, so the floor of five hops, a sync and an exec is 10 ms.

| start wait, until the command runs | median | p99 | target for the p99 |
| --- | --- | --- | --- |
| A trickle under its share | 20.7 ms | 40 ms | twice the floor: **missed** |
| A burst of 64 | 26 ms | 44 ms | 40 ms: **missed** |
| The trickle, from 5 s after one machine became 30 ms late and lost 10% of packets | 21.1 ms | 49 ms | 1.5 times the healthy figure: met |

With one of five peers held to 5% of a core, five pools had a p99 of 22 to 28 ms, and a sixth of 139, from about 20 s on. Before that the longest waits were 0.9 to 3.7 s, which **misses** 2 s in four of them.

Tasks got 93.6% of the machines' CPU, which **misses** 97%. The peers took 2.0%, the tunnels, kernel and other programs 2.8%, and the hosts 1.4%.

### 4,000 peers

This is of *0.3.0* (`efda4d1`): one run of `larkspur.json` on 150 machines with 411 cores, about ten peers a core, with 170 s of warm-up and the full window of 10 minutes.

| | result | target |
| --- | --- | --- |
| Start wait | p99 21.7 ms, median 12.1 ms; clocks known to 2.1 ms | 50 ms: met. The aim of 20: **missed** |
| Worst share error | 4.9%; 0.11% with the runs that the later faults threw away | 1%: **missed** as the checker counts |
| Utilisation | 95.8%; 99.84% with those runs | 98%: **missed** as the checker counts |
| Until all are members, in a later start at `2af5f2c` on 50 machines with 400 cores | 83 s. The view came to rest after 112 s, and nobody was removed. | 2 minutes: met |
| A peer with no replica | 170 MB, of which 113 its own; 0.5% of a core; under load 9 links and 930 B sent a second | 100 MB: **missed** |

A crash of 200 peers, a minute of churn and a split of a third followed. All 670,603 accepted tasks got one result, and no lane stalled for over 5.3 s.

### Throughput

The lanes of `short-tasks.json` on machines of 4 cores, with the load on up to three more. One run each; [the journal](more-machines.md) has the method and the slower runs.

| | commit | tasks a second | the slots allow | target |
| --- | --- | --- | --- | --- |
| 10 machines, 400 slots each, 50 ms tasks | `8d7bdfa` | 56,000 | 80,000 | |
| 40 | `361c850` | 192,000 | 320,000 | |
| 80 | `1cf0ae7` | 332,000; no 5 s under 303,000 | 640,000 | 400,000: **missed**. 80% of linear: **missed**, at 74% |
| 80, with 960 peers of 8 slots and 100 ms tasks | `1cf0ae7` | 52,000 | 76,800 | 92% of the slots: **missed**, at 68% |

Rates are from the owners' counters, while all of the load ran. Only the third row was judged: 32 million tasks with no violation, though shares between the three loads were not checked.
Its checkers counted 294,000 a second, as their windows take in a stall after the first load had ended. That stall is mended; the next run made 350,000, and was not judged.

## Simulated

`./allot sim workloads/NAME.json` runs the peer's own code with 0.1 to 0.25 ms one way, 0.5 ms a sync, and **free CPU**, except in `short-of-cpu`.
Each is one run at `1eb0ae2`, unless seeds or a commit are named. Share error is the worst of any lane. `real-jobs` is not in the repository: it is an hour of [a public trace](../docs/workloads.md).

| workload | 0.3.0 | now | target |
| --- | --- | --- | --- |
| `morning` | 250% | share error 0.04%; utilisation 99.95% | 1%: met |
| `grabber` | 576% | 0.47%; 99.86% | 2%: met |
| `real-jobs`, `a47fed7` | 4,048 ms | p99 5.1 ms; 2.1 to 4.9 on other hours of the trace, at `8d7bdfa` | 15 ms: met |
| `small-pool` | 6,777 ms | p99 3.4 ms | 10 ms: met |
| `wide` | 11.8 of 40 slots idle | share error 0.16%; utilisation 99.96% | 3% and 95%: met |
| `crowd`, 4,000 peers and 1,000 lanes, about `e16f261` | 6 to 31% on a like load | share error 1.9%, and 0.43% among lanes due 20 slots; utilisation 100% | 3% and 1%: met |
| `crowd-400` | | share error 0.42%, and 0.19% among lanes due 20 slots | met |
| `tiny-lanes`, lanes due under a slot | | share error 1.1% | 3%: met |
| `small-lanes`, 40 seeds, `5206bb2` | three lanes over 5% | worst 1.3% | 3%: met |
| `short-of-cpu`, 6 seeds, `a47fed7` | | share error 0.1 to 2.0%; utilisation 36 to 47% | 5%: met. 99%: **missed**, as [shares hold at that cost](taking-slots-back.md#short-of-cpu) |
| `steady` | | 0.55% of tasks ever suspended; longest pause 40 s | 2% and 60 s: met |
| `game-*`, a team that games the scheduler | | share error at most 0.25%, but 3.7% in `game-memory`, where a trickle's p99 is 14 s; `game-growth` uses 97.6% of the slots | 5%: met |
| `main-job`, 3 seeds | 0.4 to 1.1% | p99 3.3 to 3.8 ms; share error 1.0 to 1.3%, and 0.2% among lanes due 20 slots; utilisation 99.98% | met |
| `larkspur`, 4,000 peers, `fbb54be` | 0.03% | p99 3.6 ms; share error 0.05%; utilisation 100% | 10 ms, 1%, 98%: met |
| `larkspur-400` | 0.5 to 2.8% | p99 4.0 ms; share error 0.57% | met |
| `thin-lanes`, `many-lanes` | 0.29, 0.12% | share error 0.23, 0.13% | met |
| `big-peers`, `flood`, `deep-tree` | 1.8, 1.1, 0.12% | 0.15, 0.91, 0.04% | met |
| `bursts`, `changing-lengths` | 1.4, 0.85% | 0.15, 0.01% | 1%: met |
| `one-lane` | | 62,000 a second; utilisation 97.1% | 95%: met |
| `stale-demand`, 5 seeds, `5206bb2` | 0.8 to 1.5% | share error 1.1 to 1.3%; utilisation 99.9% | 2% and 97%: met |
| `stranded-budget`, 5 seeds, `5206bb2` | 0.07 to 0.19% | 0.16 to 0.31%; 99.7% | 5%: met |
| `churn`, 3 seeds, `5206bb2` | 0.07 to 0.27% | 0.10 to 0.34%; 98.9%; no task lost or started twice | 5%: met |
| `split`, 6 seeds, two at `5206bb2` | up to 3%, and 11 and 13% in two of 10 seeds | Nothing overspent, and every accepted task finished. Share error 1.1 to 2.8%, and 11% in two seeds. Tasks that are cut off from their shard pause for up to 115 s. | met: lanes may fall behind in a split |

Most seeds of `split` leave some shard wholly on the far side. Its keys are refused until the healing, and the load gives them up. A client that [insists on them](lost-shard.md) stalls meanwhile.
No seed of `stranded-budget` here kills all three replicas of a shard. `FrozenHoldingsTest` does: what that shard holds stays frozen, and is minted anew for the rest.

## Membership, simulated

Simulated, membership alone, one run each. The simulator has round trips of 0.2 to 0.5 ms, syncs of about 0.5 ms and handshakes of 2 to 5 ms, and **charges nothing for CPU**,
so real pools are slower wherever the figure is in milliseconds, and in starting.
A pair of times is until every healthy peer sees all the victims as suspect, and as removed. No healthy peer was suspected.

```sh
./mvnw -Dquick -pl allot-sim -am test -Dtest=MembershipFigures
```

| | 40 peers | 400 | 4,000 |
| --- | --- | --- | --- |
| Idle peer: links | 10.6 | 8.5 | 8.1 |
| Idle peer: messages and bytes sent a second, before TLS | 7.6, 672 | 7.9, 886 | 8.0, 901 |
| From `init` until all are members | 0.3 s | 0.7 s | 6.7 s |
| One killed | 3 ms, 13.0 s | 3 ms, 13.0 s | 6 ms, 13.0 s |
| One silent | 2.2 s, 15.2 s | 2.0 s, 15.0 s | 2.2 s, 15.2 s |
| 5% killed | 5 ms, 13.0 s | 8 ms, 13.0 s | 13 ms, 13.0 s |
| 5% paused | 2.3 s, 15.2 s | 2.3 s, 15.3 s | 2.9 s, 15.9 s |
| 10% cut off one way | 2.3 s, 15.3 s | 2.6 s, 15.6 s | 3.1 s, 16.1 s |
| 33% cut off | 2.3 s, 15.3 s | 2.9 s, 15.9 s | 3.8 s, 16.5 s |
| Power cut, until all are back | 0.7 s | 1.2 s | 8.7 s |

The same command cuts off a third of 4,000 peers that each have a fifth of a core, so that messages, views and handshakes take time. Times count from when the cut has reached every machine.
No peer of the larger side froze its tasks or was removed.

| The cut spreads over | New links take up to | All of the far side suspect | Of 2,667 others, suspected for a while |
| --- | --- | --- | --- |
| 0 s | 10 ms | 3.3 s | 0 |
| 0 s | 2 s | 5.5 s | 0 |
| 20 s | 10 ms | 9.7 s | 49 |
| 20 s | 2 s | 11.3 s | 49 |

It also starts 4,000 whole peers at once at ten a core, charging for cold code. In three seeds the view was at rest after 118 to 122 s and 30 to 58 epochs, with 29 to 44 suspicions and no removal.

## Replication, simulated

All are simulated, with 0.1 to 0.25 ms one way, syncs of 0.3 to 0.7 ms (1% up to 4 ms), and no cost for CPU or bandwidth. They come from
the test class `dev.allot.sim.replication.Experiments`, whose arguments are backlogs in rows. Opening includes one handshake of 2 to 5 ms.

| backlog, rows of 200 bytes | open after the view | whole again |
| --- | --- | --- |
| 0 | 5.8 ms | 0.01 s |
| 1 million | 5.3 ms | 3.6 s |
| 10 million | 6.5 ms | 36 s |

The wait for a commit, in ms, over 30 s on 8 peers and 64 shards. A killed peer is suspected at once here.

| | p50 | p99 | worst |
| --- | --- | --- | --- |
| healthy | 1.3 | 3.9 | 8 |
| a peer killed every 10 s | 1.3 | 4.0 | 16 |
| a peer paused for 10 s | 1.3 | 4.3 | 464 |
| a disk that syncs in up to 200 ms | 1.3 | 194 | 552 |
| a disk that syncs in up to 20 ms | 1.4 | 33 | 42 |

How `ShardPlanner` spreads replicas and owners:

| peers | views to spread out from 3 | terms started when an owner leaves | when a peer joins | owners among 4 neighbouring shards |
| --- | --- | --- | --- | --- |
| 5 | 8 | 59 | 73 | 3.9 |
| 8 | 7 | 35 | 49 | 4 |
| 32 | 5 | 6 | 15 | 4 |
| 400 | 4 | 1 | 0 | 4 |
