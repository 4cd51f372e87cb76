# A rerun forgot the limits of `job set` (caller-5 of 0.9.0)

A model tester of clients found it.

**How it showed.** After `job set --max-running 1 --time-limit 1h`, a rerun's tasks overlapped, and died at the old time limit. Nothing said so.

**Cause.** `Rerunner.again` copied each request as it was first sent.

**Fix.** The new tasks get the job's limits as their own, unless the rerun names a time limit. Inheriting the job's control was only reasoned about: it would overrule that option, and a rerun under another name has another home.

**Cost.** A `job set` between two tries at one rerun makes the second fail with a conflict.

**Test.** `UnkeptJobRulesStoriesTest.aRerunKeepsTheLimitsThatWereSetOnItsJob`, which failed before.
