# `srun` dropped its input, skipped its step or left its job (slurm-2, slurm-7, slurm-8, slurm-13)

**Found by.** A model tester of the Slurm commands.

**How it showed.** Behind `timeout`, a slow pipe read as empty. With `-verbose:gc` the step's code was printed and not run. After the job had emptied `$SLURM_TMPDIR`, three ranks became a new job of one. All three exited with 0. A program in the working folder was not found.

**Cause.** Three guesses: that a pipe with no bytes and no sibling at its other end is idle, that the JVM prints only what we do, and that a missing folder means no job.

**Fix.** Any input but a device is read to its end, with a notice after 5 s. The code comes by a descriptor of its own. The steps' folder lies beside the job's temporary one, and with `SLURM_JOB_ID` set `srun` runs a step or fails. `allot slurm srun` in a job, which printed code and succeeded, is refused. The working folder is searched after `PATH`.

**Test.** Four tests in `test_steps.py`.

**Cost.** `ssh HOST srun ...` waits on its idle pipe until it is given `--input=none`. We weighed starting the job at once with an input that blocks. Bytes that came later could not be delivered, so a stray key would have had to fail a running job. `allot submit` keeps the guess, as there it decides only whether a hint is printed.
