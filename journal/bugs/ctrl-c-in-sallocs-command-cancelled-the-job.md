# Ctrl-C in `salloc`'s command cancelled the job

Id: leans-9 of 0.9.0. A model tester of what allot assumes of other programs found it.

**How it showed.** Ctrl-C at the prompt of `salloc python3` cancelled the job and killed its steps. Outside a job, SIGUSR1 killed `srun`, and its job ran on with no signal.

**Cause.** The terminal signals `salloc` too, which cancelled its job at any signal that ended the JVM.

**Fix.** While its command runs, `salloc` ignores SIGINT and SIGUSR1, and passes SIGTERM on. SIGHUP still ends the job. `srun` sends SIGUSR1 to its job's step.

**Tests.** `test_salloc_leaves_signals_to_its_command` and `test_srun_outside_a_job_passes_a_warning_on` in `test_interactive.py`.
