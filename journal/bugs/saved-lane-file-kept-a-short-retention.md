# A saved lane file did not undo a short retention (steward-7 of 0.9.0)

**Found by.** A model tester of the operator's tools.

**How it showed.** The operator saved `allot lanes --json`, shortened the retention for a full disk, and applied the saved file again. Results still vanished within seconds, and a key ran twice.

**Cause.** A reply left out a retention of 7 days, and a request without one meant "unchanged".

**Fix.** A reply always names the retention. `lanes apply` says which one stays if the file has none and it is not the default. Resetting it in silence was rejected, as that could shorten a long one.

**Test.** `LaneStoriesTest.aSavedFileBringsBackTheDefaultRetention`, which failed before the fix.
