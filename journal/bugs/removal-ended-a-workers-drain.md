# A draining worker killed its tasks after a silence (core-9 of 0.9.0)

**Found by.** A model tester of the core.

**How it showed.** After a pause of 20 s the worker logged `drained; exiting`, and its at-most-once task ended as `lost`.

**Cause.** Any removal ended a worker's drain.

**Fix.** A worker that is removed while it has orphans, or output that is awaited, joins again and goes on draining.

**Test.** `AdoptionStoriesTest.aWorkerThatIsRemovedAsItDrainsComesBackToFinishIt`.
