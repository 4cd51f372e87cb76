# A long reply of a cell overran the peer's buffer

No tester's id. A run of `CommandTest` found it, when its JVM aborted in `malloc`.

**How it showed.** The test starts a command with a `PATH` of 4,096 folders. The run failed with a `BufferUnderflowException`, or the JVM died.

**Cause.** Each folder adds 16 bytes to a cell's reply. `Descriptor.peek` asked the kernel for the whole reply in the thread's native buffer of 64 KiB. In 0.9.0 only some runs' replies were peeked at, and that test passed. It failed once this one's were too. By reading, a peek also returns early if only a part of a long reply has come, which was taken for the cell's end.

**Fix.** It peeks into memory of the reply's size, and again until all is there or the other end has closed.

**Tests.** `CommandTest.manyArgumentsOnALongPathCostTheirSumAndNotTheirProduct`, which failed before, and `CallListTest.aLongReplyCanBePeekedAtWhole`.
