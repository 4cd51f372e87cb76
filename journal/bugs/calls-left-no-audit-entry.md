# Drains, signals, requeues and backups left no audit entry (N41)

It was a known issue of 0.7.0. A backup reveals secrets, and a signal can kill a task, yet nothing said who had asked.

**Cause.** An entry was written with its change, and these calls store none.

**Fix.** From level 6, `CallNotes` sends the entry to a shard beside the call, and tries for a minute. The worker sends that of a signal or a requeue, as only it knows whether the call was a repeat. A backup counts when its highest shard is first read.

I first meant to put drains in the configuration, like stops. Every worker of a shrinking fleet would then be sent the configuration for each drain.

**Cost.** One more commit for each such call. No call waits for it, so a peer that ends at once can lose its entry. Signals share their 10,000 places with cancels. A backup that must read that shard again is entered twice.

**Tests.** Four stories in `OversightStoriesTest`, of which three were expected to fail.

**Refused calls (Q31) stay out.** Any token can make them without end, so their entries would push out those of real changes, unless they had a log and a bound of their own. That is a new feature. `OversightStoriesTest.aRefusedCallIsEntered` is expected to fail.
