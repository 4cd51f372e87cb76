# Plain `snakemake --cluster` waits for a lost job (Q42 of 0.9.0)

**Open.** It was among the known issues.

**How it shows.** Kill the peer of a job. The job ends as `NODE_FAIL`, and Snakemake waits for ever.

**Cause.** In this mode Snakemake never asks the scheduler. It looks for a marker file that its job script leaves at its end. We [never repeat such a script](tools-misread-our-slurm.md), as it would take half-written output for finished, so no marker comes.

**What we tried (7f09e0af3).** `sbatch` let the job start again, and the second attempt only left the marker of failure. On five real peers, Snakemake 7.21 then ended with an error, as it should.

**Why it was removed.** Both reasons are from reading.

- A task that may be repeated may also be evicted. In a preemptible lane, a workflow that succeeds today would fail.
- At a shutdown, the first attempt can leave the marker itself, and still be repeated. Snakemake's own retry uses the same marker, so the second attempt would fail that retry while it runs.

`--cluster-sync 'sbatch --wait'`, `--slurm` and our profile do not hang.

**Test.** `test_snakemakes_plain_cluster_mode_learns_of_a_lost_job` in `test_tools.py`, under `.ci/check-slurm --all`.
