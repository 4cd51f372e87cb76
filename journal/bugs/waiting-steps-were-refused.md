# Half of a job's waiting steps were refused, and the job succeeded

Id: peers-6 of 0.9.0. A model tester that tried the faults of other schedulers found it.

**How it showed.** A script started 1,500 steps with 80 KB of variables each, and waited. About half of them exited with 1, and a plain `wait` gave 0.

**Cause.** Each call held its variables in the peer while it waited for its turn, against a budget of 64 MiB for the job. Past that, new calls were refused, and so were steps whose turn had come.

**Fix.** A waiting step holds only what it needs of the machines, and no thread. At its turn the peer has `srun` send its arguments and variables again. Room in the peer's memory is now part of a turn, so a step waits for it. The budget grows by 128 KiB for each of the job's CPUs, and only a step that is over it by itself is refused. A step inside a step may go up to twice the budget, or it could wait for its own parent.

The tester's mend was to accept no call while the budget is short. That was not built, as a step with `--overlap` would then wait behind all those that wait for CPUs.

**Cost.** Each step is read and planned twice.

**Test.** `StepFarmTest`, whose two farms failed before.
