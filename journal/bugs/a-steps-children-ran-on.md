# The children of a step outlived it (slurm-12, part of N24)

**Found by.** A model tester of the Slurm commands.

**How it showed.** After `srun -K` had failed, a rank's child overwrote the result that the script had since made another way.

**Cause.** Only the ranks' own pids were signalled.

**Fix.** Each rank leads a process group and bears a variable that marks its step. Signals go to every process that has either, as `timeout` and `setsid` leave the group, and `env -i` drops the mark. What is left 2 s after the last rank is killed, before the step's CPUs are freed. Ranks in groups of their own would survive a SIGKILL to the group of `srun`, so a watcher ends them when its pipe from `srun` closes. `-K` now also follows SIGTERM with SIGKILL after 30 s.

That watcher at first began after the ranks, so an early SIGKILL left them running. The test below showed it once, on crowded cores. The watcher now begins first, and each rank names itself to it.

**Test.** `test_steps.py`, `test_no_process_outlives_its_step`.

**Cost.** A step can no longer leave a daemon for later steps. A process that sheds both signs lives until the job ends.

**MPI that is loaded late (N24).** `srun -n2 python ranks.py` ran two worlds of one rank, and succeeded. No look at the program can show that, so we tried to make the library itself refuse, with mpi4py:

| Variables | MPICH 5.0 | Open MPI 5.0 |
| --- | --- | --- |
| Only Slurm's | Runs alone | Runs alone |
| `PMI_FD`, naming no open descriptor | Fails at its start | Warns, and runs alone |
| `PMIX_NAMESPACE` and `PMIX_RANK` | Fails at its start | Does the work alone, and then crashes |
| `OMPI_MCA_pml`, naming no component | | Fails at its start |

A step of several ranks now gets the second and the last, unless it has `--mpi=none`. The cost is that ranks which are meant to use MPI alone need that option. So do ranks that call Open MPI's `mpirun` themselves, as a tester of the mend found (recheck-runs-3), so the error now names it. `test_tools.py` has the test, with the real MPICH. It replaces an expected failure whose stand-in for mpi4py was an empty module, which no fix could have told from any other.

Ranks that set `OMPI_MCA_pml` themselves still ran alone. With that set to `ob1`, a false `OMPI_MCA_op` also stopped Open MPI at its start, and scripts have little reason to set that one. So ranks get both. No test has Open MPI.

**`sinfo` (N24)** spread the pool's use evenly over its machines. It now places the running tasks that its token sees, and spreads only the rest. That costs a listing. Other teams' tasks, and the further slots of tasks that `sbatch` did not send, are still spread, as no call shows them. `test_sinfo_tells_a_full_machine_from_an_idle_one` was an expected failure, and fails at 91a3c143.

**The rest of N24,** which [was mended later](../exclusive-tasks.md). `--exclusive` runs beside slowed tasks, which is how the pool gives back a share at once. We tried this at the top of `PeerRoom.obstacleTo`, so that a task of a whole peer shares it with none:

```java
if (slots > 1 && tasks.stream().anyMatch(other -> Math.max(task.slots(), other.slots()) >= slots)) {
  return Obstacle.SLOTS;
}
```

`ExclusiveTaskStoriesTest` then sees nothing beside an exclusive task, but only because none has started. The lane of weight 9 had no slot at 20 s, while the borrower of weight 1 kept all 16. Its three tasks ran only at 600 s, when the borrower's had ended. Three tests of `PeerRoomTest` failed too. That breaks the promise that a lender gets its share back within a minute, so it stays out. To keep both, the pool would have to evict the borrowers, whose lanes have not agreed to lose work.
