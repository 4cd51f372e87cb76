# A proxy's 404 passed for the pool's (callers-3)

**Found by** a model tester of the clients.

**How it showed.** A proxy had lost its route. `scancel` exited with 0 and cancelled nothing, and `sacct` was empty.

**Cause.** The Java client went by the status alone.

**Fix.** A 404 without the pool's own error is `unavailable`. The client does not repeat the call, so a wrong address still fails at once.

**Test.** `AllotClientTest.aProxysOwn404IsNoAnswerOfThePool`.

**It still hid a stored job (recheck-links-8).** A model tester of this mend had a proxy lose a submission's answer, and then its route. `sbatch` said that it had failed, and the job ran. That 404 ended the call, and `SubmissionBatch` forgot that an earlier try may have stored it. It now goes on through such a 404 once a try or an earlier request of the call may have arrived, as Python's client does. The status is then `unknown`, for which `sbatch` waits.

`StandInPoolTest.sbatchFindsItsJobThoughAProxyLosesTheAnswerAndThenItsRoute` was an expected failure. `AllotClientTest.itDoesNotEndACallThatMayHaveStoredTasks` adds the later request. The find's script passes three times, and with its control.
