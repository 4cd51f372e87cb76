# Brief commands on a new pool

**Problem.** A new pool ran its first 15,000 `/bin/true` at 0.2 of Valkey's rate, with over half its CPU in the compilers. The aims are 0.5 of Valkey's rate then, 0.8 once warm, 1.0 ms of CPU for a command, and 1.5 times Valkey's start wait. **All are still missed.**

The roofline is 0.85 ms and 100 system calls, of which the spawn takes 0.55 ms. So a command may cost about 1.5 times its own process.

**Method.** Four peers of 16 slots shared four cores. Other programs kept the machine at a load of 50 to 140, and the command's own process cost from 0.7 to 1.25 ms. So the tables also give the *multiple*: all CPU over that process's. Valkey had 5,000 commands to warm up, and allot none. Ray was not run.

## The result

| Three runs in turn | Commands a second | CPU for each, ms | Multiple | Idle start wait afterwards, median, ms |
| --- | --- | --- | --- | --- |
| 0.6.0 | 415, 435, 439 | 8.2, 8.5, 8.1 | 7.3, 7.7, 6.7 | 27, 15, 10 |
| `f9b82265` | 250, 325, 426 | 11.5, 11.0, 8.4 | 9.2, 8.9, 7.7 | 10, 9, 16 |
| With these changes | 495, 468, 637 | 6.5, 7.2, 5.4 | 5.5, 6.1, 4.7 | 14, 24, 10 |
| Valkey | 4,278, 3,232, 2,981 | 0.85, 1.15, 1.22 | | 3.0, 2.4, 3.2 |

The four peers used 26 to 32 s of CPU to become ready, against 38 to 42 s for `f9b82265`. The waits show only the machine's noise. No change was aimed at them.

| Six bursts of 15,000, one run each | Commands a second | The last one's multiple | Idle start wait afterwards |
| --- | --- | --- | --- |
| `f9b82265` | 296, 598, 653, 902, 963, 1,054 | 2.9 | 5.9 ms |
| With these changes | 551, 1,053, 1,059, 921, 1,176, 1,058 | 3.0 | 7.3 ms |

So 90,000 commands took 99 s in place of 147, though a test shared the cores with the old build's first burst. **A warm pool gained nothing, and its start wait was worse.** The protocol thread's code was not yet optimised, and took 0.83 ms a command against 0.60.

## The compilers

| `f9b82265`, one run each | Multiple | C2, ms a command | C1, ms |
| --- | --- | --- | --- |
| As it was | 7.8 | 2.29 | 0.69 |
| C2's thread at nice 19 | 5.9 | 0.86 | 0.54 |
| **C2 waits for some 50,000 calls** | 4.7 | 0.21 | 0.47 |
| No C2 | 4.1 | 0 | 0.19 |

Optimising costs a peer about 20 s, and saves about 0.35 ms a command. So it pays after some 57,000 commands on that peer, and waiting about that long costs at most twice the best choice.
With a core to spare, compiling is free, and [waiting only hurts](peak.md). So a peer waits if it has under two cores to itself, or is worker-only, as those are often short-lived. `allot up` follows the same rule, and `allot bench` does not.

The price is that such a pool reaches its best rate later. Without C2, a busy peer [loses a third](jvm-flags.md) for good. A low priority gained less, and we feared that a starved compiler thread would hold up the collector.

**C1 is now the largest cold cost.** The cache has each peer compile about 10,000 methods in its first seconds, and nearly a quarter of C1's time goes to searching its own queue. Training with the usual first threshold cut C1's CPU before ready from 11.9 to 12.6 s to 9.4 to 11.3 s, and the first burst was no quicker. That would leave a takeover's rare code interpreted, so we dropped it. JDK 25's cache cannot hold compiled code. A takeover and a new worker's first task were not timed.

## The plan of hidden files

Each launch resolved every hidden path anew, with up to 61 `readlink` calls.

| Option | Verdict |
| --- | --- |
| Keep the plan for 100 ms | A task could start with a replaced secret in view. |
| Keep it until inotify reports a change | Only reasoned about. It misses changes to a network file system, and an account has few watches. |
| **Record each question that made the plan, and ask them all again** | Built, as `HostSurvey`. Each name on the way costs one `statx`, however many paths share it. |

`HostSurveyTest` makes 10,000 random changes to files, links, modes and owners, and compares the kept plan with a new one after each.

## The rest of a launch

| | Before | After |
| --- | --- | --- |
| The plan's part of the launcher threads' CPU | 11% | 6% |
| `readlink` calls | 36 | 0 |
| `fcntl` calls: a range of pids is looked at before it is locked, and pipes that were seen empty are not drained | 38 | 12 |
| Forks for each command that ran | 1.09 | 1.01 |
| All system calls | about 290 | 204 |

The trace before covered 85% of its commands, and is scaled up.

The extra forks were [prepared commands](prepared-commands.md) that were discarded, and killing those took 4 to 12% of the launcher's CPU. A peer now prepares none while its slots are full and a command of under 25 ms has just ended. In two pairs of runs, the second burst's multiple was 3.9 and 4.2 without that, and 4.0 and 4.1 with it. So only the count of forks shows the gain.

What is left is spread thin: no step but waiting takes a tenth of the launcher's time. The launcher and the protocol thread each cost nearly as much as the command, and the roofline allows each a fifth of that. One thread for all of a peer's commands, and a list of calls that a cell keeps between tasks, are the next things to try.
