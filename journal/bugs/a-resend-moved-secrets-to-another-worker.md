# A resend moved another's secrets to a worker of the caller's choice (guard-2, guard-5)

**Found by** a model tester of the fix for tokens, on real peers.

**How it showed.** The admin's task had a secret, and needed a label that workers with a join token could not have. A team sent its sealed request back with no needs, and with its own worker as the host.

A Slurm job that was accepted at level 6 holds its sender's real token, so the same steps gave away the admin's (guard-5, whose script was not rerun).

**Cause.** A seal leaves placement free, so that its owner can change that. The fix for keys-1 guarded only who may enter.

**Fix.** Only a token that could enter the task may send its sealed secrets back. Others rerun its job, which keeps its hosts and needs.

**Not chosen.** Binding the placement into the seal would stop the owner from changing it, and a result would read differently on peers of two releases.

**Test.** `DerivedTokensTest.aRerunShowsNoSecretToWhoeverCouldNotEnterTheFirstTask`.

**Cost.** Another token cannot repeat a task that has secrets and no job.
