# A deletion that came late removed a new file (contracts-5)

**Found by.** A model tester of what allot assumes of S3.

**How it showed.** A node of the store stalled with a DELETE. A task made the same file again and succeeded, and the node then woke.

**Cause.** The library repeated the call, and reported success. The sweep then withdrew its list of the doomed.

**Fix.** `S3Store.delete` says whether it took one try. Any other key stays doomed for 17 minutes, after which S3 refuses the old signature. The list of a sweep that failed or died stays as long. A task that must wait for that is suspended.

**Cost.** Those files cannot be stored again meanwhile, and nothing else in their lane expires. A store that checks a signature and then stalls for longer is not covered.

**What else was tried.** A new key for each life of a piece would need no wait, but every reader would have to search for it. It was not built.

**Test.** `S3StoreTest.aDeletionThatWasRepeatedIsInDoubt` and `SweepFaultsTest.aFileStaysDoomedWhileItsDeletionMayStillArrive`.
