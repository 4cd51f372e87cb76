# A host list in a job's `srun` ended its peer

Id: peers-5 of 0.9.0. A model tester that tried the faults of other schedulers found it.

**How it showed.** `--exclude` with a name of 30,000 characters before `[1-99999]` filled the worker's heap. `n[1-999999999][1-999999999][9-1]` kept a core busy after its job had ended.

**Cause.** The peer reads a step's options. `HostList.expand` bounded the hosts that it had made, and not their length or its own steps. A reversed range makes none.

**Fix.** It multiplies the sizes of the ranges before it expands them, and refuses an empty or reversed range, and a name of over 255 characters. `%x` in a file's name could fill the heap in the same way, and is bounded too. A job's calls are read and planned eight at a time, and [a waiting step has no thread](waiting-steps-were-refused.md).

**Left.** The peer's CPU time for planning is charged to nobody, and each rank that runs has a thread in the peer.

**Test.** `HostListTest`.
