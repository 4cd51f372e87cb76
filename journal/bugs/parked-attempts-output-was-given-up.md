# A token worker gave up the output of a task that was parked (storm-3 of 0.9.0)

**Found by.** A model tester of the core under faults.

**How it showed.** A task ended while its worker was paused, and succeeded. A later drain lost all but 4 KiB of its output.

**Cause.** Until its adoption the attempt named the worker's last life, so the desk refused the copy, and the worker took that for final.

**Fix.** The desk puts off the copy of a suspended attempt. It also takes any stream whose digest the result names. Matching the attempt by the 23 bits that a worker's id has of its credential was rejected, as those can be made to collide.

**Test.** `FileDeskTest.aCopyOfAParkedAttemptsOutputIsPutOffAndNotRefused`.

**Cost and limits.** The copy of an attempt that gave no result is still refused if the worker has joined again since that attempt ended.
