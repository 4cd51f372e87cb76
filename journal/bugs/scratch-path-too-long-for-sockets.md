# Under Landlock, the scratch folder's path was too long for a socket (senders-4)

**Found by** a model tester of the clients.

**How it showed.** `multiprocessing.Manager()` failed on peers without namespaces. `TMPDIR` had about 150 characters, and Linux gives a socket's path 107.

**Cause.** There a task sees its folder by the host's path, which held a whole hash, a random number and a UUID.

**Fix.** The three parts have 12, 8 and 8 characters, so the path has at most 69. Cgroups keep the long name, which must be unique on the host.

**Test.** `SurroundingsTest.aSocketOfPythonsMultiprocessingFitsUnderTheScratchFolder`, as `LandlockTest` runs it.
