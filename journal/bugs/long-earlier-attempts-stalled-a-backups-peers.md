# A backup of long earlier attempts stalled the stable peers (keeper-5)

**Found by** a model tester of the operator's tools, on real peers. 0.9.0 had it more mildly.

**How it showed.** 700 retried tasks had printed 8 MB on each stream. A backup filled the stable peers' heaps, held up submissions for up to 4 s, and failed in two runs of three.

**Cause.** An earlier attempt's object only points to its output, so it passed for small, and 144 threads each loaded 8 MB to find it too long. The output was also read a megabyte at a call, through a cache of eight objects, so each megabyte could load and hash the whole again.

**Fix.** `StoredOutput.readWhole` reads a stream once, and looks at each object's size before it does.

**Test.** `StoredOutputTest.aCallForSmallObjectsLoadsNoLongOutputThatOnePointsTo`, which uses the new call, and so could not run before. The tester's script held in one run on three cores: the backup took 79 s, and the slowest submission 0.7 s, where the script allows 1 s. Its control was not run again.
