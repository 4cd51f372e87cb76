# A local pool gave one GPU to several tasks (reports-10)

**Found by.** A model tester of faults known from other schedulers.

**How it showed.** After `allot up -- --device gpu=0,1`, six tasks ran at once on two GPUs.

**Cause.** Every peer got the option, and each hands out its list alone.

**Fix.** Only the first peer gets the devices. Dealing them out would have left no peer for a task that needs two. The cost is that GPU tasks share
that one peer's slots. A pool that 0.5.0 made keeps its options until `allot down`.

**Test.** `LocalPoolTest.noTwoTasksGetOneDevice`.
