# One refused call failed every future (clients-26, reports-13)

**Found by.** Model testers of the clients and of faults known from other schedulers.

**How it showed.** After a lane's time limit was lowered, one new call made four running ones raise, while their tasks succeeded.

**Cause.** Any lasting error of either thread was given to all open futures, and pending cancels were dropped with it.

**Fix.** An error settles only its own call. A batch that is refused is sent again call by call, as its earlier requests may stand. If the feed fails for good, each task is read by its id. Large outcomes are fetched by threads of their own, so one silent peer holds up no other future.

**Test.** `ExecutorFaultsTest`: `test_a_refused_call_fails_alone` and `test_an_outcome_that_is_out_of_reach_holds_up_no_other`.
