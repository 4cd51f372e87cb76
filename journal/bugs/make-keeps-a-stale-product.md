# `make` kept a stale product (field-1)

**Found by.** A model tester of everyday work.

**How it showed.** In 6 builds of 9, the manual's own example succeeded with the product of an older source.

**Cause.** A file had the time at which it reached the peer.

**Fix.** From level 6 a set has each file's time, which tasks and both clients restore. Files without one all get the same. Images and an `Executor`'s modules have none, so their digests stay stable.

**Cost.** A file that is written again gives another set, so resending its key is a conflict. A list grows by 25 bytes for each file, and sending takes one more call. Java clients of 0.7.0 cannot read such a set.

**What else was tried.** One fixed time would make the wrong result repeatable, but not right. Storing only the order of the times would keep digests stable, but each `--send` is a set of its own, so `--send src --send build` would still go wrong.

**Test.** `test_a_file_keeps_its_time_on_every_way` and `FileStoreTest.aSetHasTimesOnlyFromLevel6On`.
