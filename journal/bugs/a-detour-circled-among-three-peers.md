# A detour circled among three stable peers (wires-1)

**Found by** a model tester of the core, with lasting cuts on real peers. It is in 0.9.0 too.

**How it showed.** A worker that reached only one or two of five stable peers stayed `up`. Its offers came through, so it was given tasks, which read as running and never started.

**Cause.** A message for a [broken link](one-broken-link.md) went to the first peer that was neither this one nor the last. Three such peers passed it round until its hops ran out.

**Fix.** A message on a detour goes to the next stable peer in one order, which begins with the worker's watchers, and may try them all.

**A second try.** At first any message could try them all. In seed 9302735, whose network repeats most messages, those for a dead peer multiplied at each of 13 hops. The long way is now only for a worker, and only while the pool is in touch, and so can suspect a dead one.

**Cost.** Each peer on the way takes about 4 s to find that its own link is broken, and messages are lost and repeated meanwhile.

**Test.** `BrokenLinkStoriesTest.aWorkerThatReachesOneStablePeerRunsItsTasks`, of which two cases in five failed without the fix.
