# `allot stop --all` succeeded while a worker was cut off (keeper-4)

**Found by** a model tester of the operator's tools, on real peers.

**Cause.** A worker that had said that it was ready was granted its stop even as a suspect, as only stable peers were looked at. It never heard of that, and ran on.

**Fix.** The stop waits until the worker answers or is removed. The command then names it, and fails.

**Cost.** Up to 13 s. A worker that is cut off in the last 3 s before the grant is no suspect yet, and is still missed (recheck-back-8). Workers would have to confirm the grant, after which no view follows. I did not try that, and `norToOneThatFellSilentASecondBefore` is expected to fail.

**Test.** `StopRequestStoriesTest.aPoolsStopIsNotGrantedToAWorkerThatIsSuspect`.
