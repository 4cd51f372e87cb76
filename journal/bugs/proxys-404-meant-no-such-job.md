# A proxy's 404 passed for the pool's (callers-3)

**Found by** a model tester of the clients.

**How it showed.** A proxy had lost its route. `scancel` exited with 0 and cancelled nothing, and `sacct` was empty.

**Cause.** The Java client went by the status alone.

**Fix.** A 404 without the pool's own error is `unavailable`. The client does not repeat the call, so a wrong address still fails at once.

**Test.** `AllotClientTest.aProxysOwn404IsNoAnswerOfThePool`.
