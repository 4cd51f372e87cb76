# `allot resume` died of many unfinished jobs (warden-7 of 0.9.0)

**Found by.** A model tester of the operator's tools and the file store.

**How it showed.** With many waiting jobs, `allot resume --yes` died for want of heap, so the restored pool stayed paused.

**Cause.** It kept every unfinished job, and a table of them, before it acted.

**Fix.** It prints 10,000 jobs at a time, as `allot job list` does.

**Test.** `SmallHeapTest.aPoolWithMoreJobsThanTheHeapHoldsIsResumed` lists 200,000 jobs of a stand-in pool in a heap of 48 MB, and ran out of memory with the fix undone. The tester's script held with 400,000 jobs on real peers. `resume` took 155 s there, on three crowded cores, and printed 49 MB. Its control was not run.
