# Checks that run in real time have cores of their own

**Problem.** CI had twice refused a sound commit by chance. One Maven run mixed simulations, which take every core, with tests that race real processes. Maven also made each module's tests wait for those of the modules before it, so the simulator's began five minutes in.

| Option | Verdict |
| --- | --- |
| Ease the tests that race | Ruled out. |
| Run everything in turn | The tests of `allot-exec` alone take 9 minutes, nearly all of it waiting. |
| **Divide the cores** | Chosen. Simulations and static checks share one half. Three tracks of tests in real time have the other, each on its own cores. The tests that start most pools follow, on all cores. |

Each Java track builds its own copy of the tree, without the static checks, so no two builds share a folder. `verify` runs every class that no other track names, so a new package cannot be left out.

**Measured** on 32 cores that other work kept busy: the first turn took 754 s, of which the simulator took 694 s. The tracks in real time had ended by 730 s, and the two later turns take about three minutes each. The aim of 15 minutes is missed. `SwarmTest` and `PlantedBugTest` need over 100 core-minutes, and `RegistryTest` waits for four and a half minutes.

Adoption's long outages then took the simulator to 1,187 s, of which `PlantedBugTest` ran for 987, as it searched 1,900 seeds from the start each time. It now tries the seed that last caught each bug first, and searches as before if that fails.

One expected failure of `SpeedTest` measured when Linux moves a thread. A second model agreed, and it is now a row of `SpeedBenchmark`.

## The swarm in a turn of its own

The simulations shared 16 cores, and the swarm's 2,150 seeds came last there, while the other 16 had idled for seven minutes. Those seeds now take a turn on all 32, where they need 256 s. The whole run took 1,537 s, against 1,583 on another machine, so the gain is not established, and **the target of 25 minutes is just missed**. That run had stale seeds for the planted bugs.

## Warm interpreters need a quiet host

One run failed a Python test that allows eight interpreters for 20 calls, and saw twelve. Alone, it uses one. A cell is replaced whenever another peer comes or goes, or anything is mounted, and the `kernel` check does both all the time. With a mount coming and going five times a second, no interpreter was used twice in 100 calls. We did not catch the failed run's own cause. That check now has mounts of its own, as `OnQuietHost` gives the Java tests. The test and its limit are unchanged.
