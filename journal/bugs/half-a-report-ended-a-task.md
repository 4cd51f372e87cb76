# Half a fork server's report ended a task, and the other half the next (senders-2)

**Found by** a model tester of the clients.

**How it showed.** A user's own server sent its exit code and its memory figure in two writes. Between 30 and 54 of 60 tasks were recorded as successes, though their work had not run.

**Cause.** The cell's first process took any successful read for a whole report, and froze the server. The last four bytes came at the next thaw, and were read as that task's exit code.

**Fix.** `ForkServer.readReport` peeks, and reads only when eight bytes wait. Keeping a count of the bytes read so far was no option, as a proxy cannot add.

**Test.** `ForkServerTest.aReportEndsATaskOnlyOnceItIsWhole` sends a byte at a time.

**Cost.** One more system call for each warm task.

**Left.** A server that writes more than its eight bytes breaks the protocol. It is killed if they have come by the time it is frozen. If it sends a whole second report after its thaw, the peer believes it, as it believes any exit code.
