# Steps inside steps hang a large farm (phase-5)

**Open.** A model tester of the workers' fixes found it. 0.9.0 has it too.

**How it shows.** A job starts 1,100 steps in the background, and each calls `srun` itself. None gets done. With 1,000 they do.

**Cause.** Waiting steps hold all of `JobSteps.MOST_CALLS`, so the running steps' own calls are never accepted.

**What a mend needs.** All calls share one socket, so a nested one cannot pass the backlog without a change of the `srun` program. It was not tried.

**Test.** `StepFarmTest.aStepCanStartAnotherThoughOverAThousandWait`, which passes with 900 waiting steps.
