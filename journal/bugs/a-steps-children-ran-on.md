# The children of a step outlived it (slurm-12, part of N24)

**Found by.** A model tester of the Slurm commands.

**How it showed.** After `srun -K` had failed, a rank's child overwrote the result that the script had since made another way.

**Cause.** Only the ranks' own pids were signalled.

**Fix.** Each rank leads a process group and bears a variable that marks its step. Signals go to every process that has either, as `timeout` and `setsid` leave the group, and `env -i` drops the mark. What is left 2 s after the last rank is killed, before the step's CPUs are freed. Ranks in groups of their own would survive a SIGKILL to the group of `srun`, so a watcher ends them when its pipe from `srun` closes. `-K` now also follows SIGTERM with SIGKILL after 30 s.

**Test.** `test_steps.py`, `test_no_process_outlives_its_step`.

**Cost.** A step can no longer leave a daemon for later steps. A process that sheds both signs lives until the job ends.

**Still open of N24.** `srun` cannot see MPI that is loaded late. `--exclusive` runs beside slowed tasks, which is how the pool gives back a share at once. `sinfo` spreads the pool's use evenly over its machines, which `test_habits.py` shows as an expected failure.
