# A follower ran though one of an Executor's calls was never sent (desk-8)

**Found by.** A model tester of the clients.

**How it showed.** One call of three was `too_large`. Its future raised, but the job read `succeeded`, and a task with `after=[pool.job]` ran on two parts of three.

**Cause.** The call failed in the caller, and the pool never heard of it.

**Fix.** For the first such call, the `Executor` sends a small task that fails with the same message. Refusing followers in the client would have left the job reading as a success to everyone else.

**Cost.** The job has that one task more, and `shutdown` waits for it. The pool still does not hear of a call that it refuses for good, or of one that is cancelled before it is sent.

**Test.** `test_a_call_that_cannot_be_sent_stops_the_followers_of_its_job`. `test_so_does_a_call_that_the_pool_refuses` is an expected failure, and no fix was tried. A stand-in for such a call would have to be sent before any follower that already waits for the call.
