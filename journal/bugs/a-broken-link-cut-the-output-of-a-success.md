# A broken link cut a far rank's output, and the step succeeded

Id: ranks-10 of 0.9.0. A model tester of the workers found it.

**How it showed.** A rank on another machine wrote through a filter. The connection was reset between the rank's exit and the filter's last lines, and `srun` exited with 0.

**Cause.** `RunningStep` kept the code of the rank's exit, whatever ended its link afterwards.

**Fix.** A rank that exited with 0, and whose link then ends with another code, has lost output. `srun` says so, and exits with 1.

**Test.** `StepStreamsTest.aFarRankWhoseLinkBreaksAfterItsExitFailsItsStep`.
