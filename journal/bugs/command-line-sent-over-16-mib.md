# The command line sent a request of over 16 MiB

**Found by.** The model that [tried the last changes before 0.7.0](../trying-the-last-changes.md).

**How it showed.** A job was refused as too large, however often it was sent.

**Cause.** Only the tasks that seem largest are encoded to choose the size of a batch. One letter outside ASCII makes a text count three times, so a short line could hide longer ones of control characters, which JSON makes six times as long.

**Fix.** A batch goes by the larger of the estimate and the measure, so it stays near 6 MiB at worst. This mend was made once before, and [left out](../mends-left-out-of-0.7.md).

**Cost.** Jobs with text outside ASCII go in batches a third as large.

**Test.** `LargeJobTest.soDoThoseBehindALineThatOnlySeemsLarger`.
