# Cancels and large outcomes were dropped at exit (recheck-jobs-9)

**Found by.** A model tester of the fixes.

**How it showed.** On Python 3.12.1, a script that ended without `shutdown` left a cancelled task running, and never got a large outcome.

**Cause.** The fix for cancelled calls started more threads on demand, which Python 3.12 before 3.12.3 forbids once the main thread has ended.

**Fix.** A thread that can start no other takes on that work itself, in turn with its own. That left the case failing now and then: the threads that probe and dial peers also start on demand, and calls now go on without them. A call that leaves threads there exits without its exit handlers.

**Test.** `test_crew.py`, and `ConnectionsTest.test_a_call_goes_through_when_python_starts_no_more_threads`.
