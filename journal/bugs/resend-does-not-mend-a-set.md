# Sending again did not mend a damaged set (files-18)

**Found by.** A model tester of files.

**How it showed.** For a minute, a task was accepted though its set was gone, and then failed.

**Cause.** A peer did not write a set that it remembered writing.

**Fix.** It writes the set each time.

**Cost.** A set is written up to three times for one send.

**Test.** `FileStoreTest.sendingAgainMendsASetThroughThePeerThatHasJustStoredIt`.
