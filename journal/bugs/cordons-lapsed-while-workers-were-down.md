# Cordons lapsed while many workers were down (keeper-4)

**Found by** a model tester of the operator's tools, on real peers. 0.9.0 has it too.

**How it showed.** 36 workers were cordoned and stopped. Four came back at work, with no word in the audit log.

**Cause.** Each view kept only 32 cordons of workers that were gone, so that a rented fleet's did not pile up. A rack's repair or a power cut looks just the same.

**Fix.** No view ends a cordon. Only a further `allot cordon` does, for the oldest beyond 1,000 whose workers are gone, and that has an audit entry as any change of cordons has. The voter that proposes a view decided this alone, so it needs no level.

**Tests.** `WorkerOnlyStoriesTest.theCordonsOfARackOutlastItsAbsence` replaces a story that demanded the lapse. `PeerCallsTest` keeps the bound.

**Cost.** The configuration can hold 1,000 such cordons, or more after a power cut until the next cordon.
