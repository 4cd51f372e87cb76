# Ended tasks kept their room while the file store was away (seeds-2, seeds-3, ranks-7, ranks-15 and Q100 of 0.9.0)

**Found by.** Model testers of fault seeds and of the workers.

**How it showed.** Ended GPU tasks blocked their peers for all other work, and a task on several machines held all but its first. After a crash, two tasks had one GPU.

**Cause.** Room was freed in two ways. One freed only slots and devices, and was not saved. A gang's owner ended the further members only at the first's outcome.

**Fix.** Any long wait after a run's end [vacates](../run-phase-and-clock.md) it wholly. A recovered run whose cell was empty takes no room. From level 8 the first member says that it has vacated, and the owner ends the others.

**Test.** `PhaseStoriesTest.aRunThatWaitsForTheStoreHoldsNoRoomAlsoAfterACrashOrUnderANewOwner`.

**Cost and limits.** Such a task still counts toward its lane's cap and its job's limit. Once it has vacated, storing its files is free.
