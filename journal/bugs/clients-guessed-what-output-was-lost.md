# The clients guessed what output was lost (clients-14, clients-22, connect-2, recheck-jobs-14)

**Found by.** Model testers of the clients and of the connectors.

**How it showed.** Lost output of a cancelled task read as empty. Messages of failed attempts were dropped with no notice. An outage of the caller's own network read as `output_lost`, so an `Executor` ran a finished call again.

**Cause.** Both followers judged by the exit code whether an error mattered, took every error for a loss, and jumped to the latest attempt.

**Fix.** Only a 404 or a gap from the output call is a loss, and for the last attempt it is always raised. An outage is raised as `unavailable`, which an `Executor` waits out. A sink that shows every attempt reads each to its end, and is told of what is missing. Other sinks still jump, as more bytes of an attempt that does not count could only make them fail. A sink is restarted only when the next attempt has shown itself, because a peer can give an attempt back unstarted. A follower that gives up tells the peer, so that the task does not wait for it. A model tester of the fixes found that Python's `output` still gave no bytes for a stream that went to a file. It now raises, and names the file.

The cost is that a large outcome on a dead peer is computed again only once the pool has removed that peer.

**Test.** `test_following.py`, and `FollowingTest` for the Java client and `submit --wait`.
