# A job ran on a machine that it had excluded (client-5, leans-5 and leans-4 of 0.9.0)

Model testers of clients and of outside programs found these.

**How it showed.** `sbatch --exclude=host3` ran on host3, which joined later. `--exclude=w0` ran on `w0.site.test`. Open MPI could not start on machines whose names have a domain, as it cuts that off.

**Cause.** `sbatch` dropped the excluded names that the pool did not know, and names were compared whole.

**Fix.** Every excluded name is sent. `sbatch`, `srun` and `allot submit` turn a name into that of the one known machine which it can mean, with or without a domain, and refuse one that can mean two. A machine that bears the very name wins. The pool applies the loose match to exclusions too, for machines that join later. It first kept the exact match for `hosts`, which [left tasks waiting](a-short-host-name-waits-for-ever.md). A step of a job on one machine no longer ignores these options.

**Cost.** A list of over 256 excluded names is refused, where the unknown ones were dropped. During a roll, a peer of 0.9.0 does not know a later machine by its short name.

**Tests.** `StandInPoolTest.aMachineIsNamedWithOrWithoutItsDomainAndEveryExclusionIsSent`, `ShapeTest`, and `test_a_step_names_its_machines_with_or_without_their_domain` in `test_machines.py`.
