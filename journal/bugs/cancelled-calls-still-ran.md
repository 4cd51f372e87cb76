# Cancelled calls still ran (clients-10, reports-5)

**Found by.** Model testers of the clients and of faults known from other schedulers.

**How it showed.** Calls whose `cancel()` had returned True started seconds later, and ran to their end.

**Cause.** The sending thread cancelled one task at a time, and waited for each to end. Each slot that it freed started another cancelled call.

**Fix.** `Canceller` gathers cancels for 20 ms, asks which tasks run, and cancels the waiting ones first, 32 at a time. The running ones follow, up to 256 at a time, as the pool holds each such request for up to 15 s. The sender tries for only a second at a time, so a call that is cancelled while its lane is full is not sent later. The whole job is cancelled only after `shutdown`, because a late copy of that request could hit new calls.

`cancel()` still returns before the pool has heard of it, so a call can start in those milliseconds, and is then killed.

**Test.** `ExecutorFaultsTest.test_a_call_that_is_slow_to_end_holds_up_no_other_cancel`.
