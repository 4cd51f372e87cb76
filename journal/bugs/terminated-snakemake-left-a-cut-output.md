# After SIGTERM to Snakemake, the next one built on a cut output (desk-1)

**Found by.** A model tester of the clients.

**How it showed.** SIGTERM went to Snakemake's process group, as from `timeout`. The next Snakemake exited with 0, and had counted 22 lines of 30.

**Cause.** [The job script](snakemake-job-ran-twice-at-once.md) ended at once on any signal, as Snakemake does on SIGINT. But Snakemake outlives SIGTERM, sees a failed job and deletes its output. The task wrote the rest and marked it as complete. No job ran for that output again, so nobody read the lock.

**Fix.** On SIGTERM the script waits for the lock, as it does for a lost task, and replaces the token so that a task in the queue never begins. It also stays while it waits for an earlier Snakemake's try. The profile's command now starts with `exec`. Without that, Debian's `sh` stays between Snakemake and the script, and dies of the signal.

**Cost.** Snakemake ends only when its running tasks have, and throws their output away. The next one spends a try on each.

**Test.** `TerminatedSnakemakeTest`.
