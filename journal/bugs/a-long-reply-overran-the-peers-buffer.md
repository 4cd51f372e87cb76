# A long reply of a cell overran the peer's buffer

No tester's id. A run of `CommandTest` found it, when its JVM aborted in `malloc`.

**How it showed.** The test starts a command with a `PATH` of 4,096 folders. The run failed with a `BufferUnderflowException`, or the JVM died.

**Cause.** Each folder adds 16 bytes to a cell's reply. `Descriptor.peek` asked the kernel for the whole reply in the thread's native buffer of 64 KiB. In 0.9.0 only some runs' replies were peeked at, and that test passed. It failed once this one's were too. By reading, a peek also returns early if only a part of a long reply has come, which was taken for the cell's end.

**Fix.** A reply of over 30 KiB is read, and not peeked at. A crash of the peer between that read and the saving of the reply would lose it.

**A wrong guess.** The first fix peeked into memory of the reply's size, again and again until all was there. An attempt after thousands of others has a reply that is longer than a socket holds, so `StaleAttemptTest` hung.

**Tests.** `CommandTest.manyArgumentsOnALongPathCostTheirSumAndNotTheirProduct`, which failed before, and `CallListTest.aReplyOfAnyLengthIsReadWholeAndOnce`.
