# A call that left a thread never gave its value (reports-6)

**Found by.** A model tester of faults known from other schedulers.

**How it showed.** A call returned while a helper thread slept. Its future waited, and its task held the slot.

**Cause.** Python joins all threads before it exits, and the outcome counts only once the task has ended.

**Fix.** If such threads still live 2 s after the call, the process names them in its log, gives the exit handlers 2 s, and exits. The cost is that work left to a thread is cut short, where 0.5.0 waited for it. Taking the outcome whatever the exit code was rejected: a call that returns early at the time limit's SIGTERM would pass for whole.

**Test.** `LikeALocalPoolTest.test_a_call_that_leaves_a_thread_gives_its_value`.
