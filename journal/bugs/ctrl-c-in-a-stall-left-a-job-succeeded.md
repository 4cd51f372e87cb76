# Ctrl-C during a stall left an `Executor`'s job succeeded (scripts-11)

**Found by** a model tester of the clients.

**How it showed.** The peers were paused for a few seconds, while a program submitted three more calls and got Ctrl-C. Its job then showed `succeeded` with one call of four, and a follower ran. With one peer paused, the job stayed `incomplete`.

**Cause.** After a shutdown that cancels, the client gave up failing the job after 1 s, and went on to close its part. That used to be hidden. The calls were in doubt, so their stand-ins failed the job. Since `submit` first opens a part, they are not sent during a stall.

**Fix.** The client outwaits an outage to fail the job, as it does to cancel a task.

**Cost.** After Ctrl-C in an outage, such a program goes on until the pool is back, or until further presses end it. One with a call in the pool always did. If it is killed before it has reached the pool, the pool [cannot know](link-to-a-rerun-vanished.md) of its calls.

**Test.** `test_a_shutdown_that_cancels_during_a_stall_still_fails_the_job` in `test_calls_in_doubt.py`, which was seen to fail. The find's script holds with three peers paused, and with one.
