# `singleton` jobs ran together (slurm-6)

**Found by.** A model tester of the Slurm commands.

**How it showed.** Four that were sent at once each added 1 to a file, and some additions were lost.

**Cause.** Each call listed its namesakes before any had been stored.

**Fix.** `SlurmSender` stores the job held, and lists again. If it finds a namesake that the job does not wait for, it cancels the job and begins anew after a random pause. Otherwise it releases it. Of two calls, the one that lists last sees the other's job, so no two released jobs are unordered. We had first thought that no client could keep this promise, and that the option must be refused.

**Test.** `test_choices.py`, `test_singletons_that_are_sent_at_once_take_turns`.

**Cost.** Two more calls for each such job, and cancelled copies in `sacct` after a race. SIGKILL at the wrong moment leaves a held job, for which later ones wait until it is cancelled.
