# A sweep after a long outage deleted collected files (warden-5 of 0.9.0)

**Found by.** A model tester of the operator's tools and the file store.

**How it showed.** Tasks stored their files just after the stable peers went down for a weekend. The first sweep deleted the files, and the tasks then succeeded.

**Cause.** A set whose result is not recorded yet has a keeper that names its task, but only under a retention of less than a day. Otherwise a day's youth was thought enough.

**Fix.** Every collected set has a keeper.

**Cost.** One more object of one byte for each task that collects files.

**Test.** `FileStoreTest.collectedFilesStayHoweverLateTheirResultIs`, now also with a week's retention.
