# `sbatch` failed though its job ran (N12)

**Found by.** A model tester, in [a trial under faults](../trying-slurm.md).

**How it showed.** Two of five failed calls had a job that ran, so a tool that sent it again ran it twice.

**Cause.** After 30 s with no answer it gave up, and tried to cancel a job that might have ended already.

**Fix.** Every task has a key. If any may have been stored, `sbatch` sends them again until the pool answers. It still fails after 30 s if it knows that nothing was stored. If it is interrupted or refused for good meanwhile, it cancels what there is.

**Test.** `StandInPoolTest.sbatchOutlastsAnOutageThatSwallowsItsAnswers`, against a server that drops its answers.

**Cost.** Such a call lasts as long as the outage. Storing every job held and then releasing it would only have moved the doubt to the release.
