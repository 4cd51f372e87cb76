# A proxy's 404 passed for the pool's (callers-3)

**Found by** a model tester of the clients.

**How it showed.** A proxy had lost its route. `scancel` exited with 0 and cancelled nothing, and `sacct` was empty.

**Cause.** The Java client went by the status alone.

**Fix.** A 404 without the pool's own error is `unavailable`. The client does not repeat the call, so a wrong address still fails at once.

**Test.** `AllotClientTest.aProxysOwn404IsNoAnswerOfThePool`.

**Still open (recheck-links-8).** A model tester of this mend had a proxy lose a submission's answer, and then its route. `sbatch` said that it had failed, and the job ran. That 404 ends the call, and `SubmissionBatch` forgets that an earlier try may have stored it. No fix was tried, for lack of time. `StandInPoolTest.sbatchFindsItsJobThoughAProxyLosesTheAnswerAndThenItsRoute` is expected to fail.
