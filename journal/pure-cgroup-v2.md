# Pure cgroup v2

Most hosts have only cgroup v2, and ours has the controllers of version 1. So the black box had never run on what most users have. We ran a part of it, and the tests of `allot-exec`, on an emulated Debian 13 with Linux 6.12 and no network. The code was that of 6ec30c84, with the two mends below. Each result is of one run, with seed 1.

`packaging/emulated/check-tasks` repeats it.

## What was wrong on version 2

Both faults have one cause. A peer gets controllers only if it is alone in its cgroup, and version 1 has no such rule.

- **Root's `allot up` gave tasks no memory limit, no slowing and no warm interpreters**, as its peers shared the shell's cgroup. It now starts each in a scope of systemd. Python's `test_a_call_has_its_own_figures` failed there before the mend, and passes after it.
- **The black box's peers shared one cgroup too.** We saw that by reading, and did not run it so. Under a delegated scope it now gives each start of a peer a group of its own. No scenario or check changed.

We did not build two other mends. A root peer could leave any cgroup that it shares, but it would then escape its service's limits and its stop. An ordinary user's peers could have scopes too, but those end at the user's last logout, which the pool now outlives.

We found no fault in the launcher, the isolation or the limits.

## Results

| Check | Result |
| --- | --- |
| The stories of `check-unit` | Passed. |
| `allot-exec`, 383 tests | 345 passed, 32 were skipped, and 6 failed; see below. 26 of those skipped are variants for Landlock, five are for version 1, and one needs 16 cores. |
| `WarmInterpreterTest` | 7 passed. Two were skipped for want of NumPy and scikit-learn. |
| Python's `test_files`, with `--send`, `--collect` and a local image | All 15 passed. |
| `commands` | Passed, with 159 results. |
| `memory-placement` | Passed. |
| `memory-leftovers` | Passed. |
| `images` | Passed, with 202 results. |
| `eviction` | **Failed** one check: the machines were free after 5.4 s, where 5 are allowed. |
| `memory-growth` | **Failed** one check, `nothing_is_stopped_in_secret`, 35 times. No task was killed. |
| `share-back` | **Failed** four checks: `starts_in_time` (up to 1.7 s in the three cases shown, for 1), `lanes_get_their_due` (7.2 slots for 9), `nothing_is_stopped_in_secret` and `sure_share_is_never_slowed`. |

**Stopped with no verdict,** for want of time: `surroundings` and `slowed-failures`. The 10 tests of `ImageTest` passed.

**Not run:** every other scenario. Among them are `endings`, `kept-output`, `no-eviction`, `grace-in-faults`, `stalled-peer`, `moved-tag`, those of files, the other five of memory, and the other eleven of slowing. Those of real programs need 13 cores. So **no scenario of slowing has passed on version 2**, though `SpeedTest` and `CpuShareTest` have.

We ran the parts of `check-tasks` side by side. The command itself has run with one check, on a new image, and never with its whole list.

### The six failed tests

That run had two cores of QEMU 7.2, and true clocks. All six passed, unchanged, on one core of QEMU 10 with clocks at a quarter of their rate.

| Test | Why it failed |
| --- | --- |
| `commandsRunWhereFilesInMemoryAreNotExecutableByDefault` | Its JVM crashed with SIGSEGV, 32 bytes into the compiled `ThreadLocal.get`. We suspect QEMU's handling of code that another core patches. |
| `aCeilingHoldsWhileThePeerIsStopped`, `outputKeepsItsOrderThroughManyStalls` | The first line from their JVMs was `#`, as in such a crash. |
| `evenFrozenNothingOutlivesAKilledPeer` | Its peer's task was never seen frozen. We guess at the same crash, and have no log. |
| `aTaskThatPrintsMoreThanCanBeSpilledGainsNoMoreThanTheStall` | It asks for a gain of 1 s or more, and found -1.8 s. Probably the task was too slow to fill the spill file in time. |
| `sigtermReachesProcessesThatAreBornAtThatMoment`, under Landlock | The task had not ended after 20 s. That variant uses no cgroups, so version 2 is not the cause. We did not trace it, and a race is not ruled out. |

### The failed scenarios

In `memory-growth`, 12 tasks or more and three peers shared one busy core. The silences between ticks came in two bursts. The first 12 ended within 2.3 s of each other, on all three peers, while the tasks held 15 MiB at most. The brake of version 2 lies 16 MiB above a ceiling, so it did not hold them. They all append to one file, and we guess that a starved task held its lock. With the controllers of version 1, on Linux 6.1, the same check failed 9 times in the first half of the scenario, so it is no fault of version 2. That run had less of the host's CPU. It also failed `borrowers_keep_a_tenth`, and gave up on its results after 60 s.

In `eviction`, the tasks that ignored SIGTERM ended 2.7 to 2.9 s after they noted it, for a grace period of 3 s. Slowness probably explains the miss, but we have no run on version 1 to show it.

Nor have we one of `share-back`. Its owner's nine tasks took 1.5 s to start, and four of them were slowed within a span of 0.4 s around the last start, to 0.64 at the least. The peers logged those speeds, so they are the scheduler's choice and not the kernel's. We did not trace that.

## Making the emulator bearable

| Change | Gain |
| --- | --- |
| No random addresses in the guest | `/bin/true` took 11 ms, and 38 to 57 before. |
| A JVM that compiles less eagerly | A peer listened after 16 s of CPU, and 28 before. |
| QEMU under libfaketime, with clocks at a quarter to a tenth of their rate | The core seems that much faster, and no scenario's limits change. A scenario then takes 5 to 15 minutes. At a tenth, Linux panicked at boot until it had `no_timer_check`. |
| QEMU 10 in place of 7.2 | None: `allot --version` took 3.5 to 4.1 s against 2.3 to 3.1, on a loaded host. The scenarios and Python's tests ran on 10. |
| User-mode Linux | `/bin/true` took 19 ms. Debian's build has one core, no pressure statistics and no nftables for IPv4, so we dropped it. |

A first try of `allot up`, on two cores of QEMU 7.2, had printed nothing after five minutes. We stopped it, and do not know why.
