# A date that jumped ahead deleted a peer's output (operator-5)

**Found by** a model tester of the operator's tools.

**How it showed.** One peer's date was eight days ahead for a minute. All the output that it kept was gone. By the code, so was that of a pool that had been stopped for a week.

**Cause.** The archive compared each file's time with the date. A reader's lease and the time for which a task is held back went by the date too.

**Fix.** The output store gets a monotonic clock. `RunningTime` adds it up across restarts, at most two minutes at a step, and files are stamped with that. It is stored as the time of an empty folder, so a full disk can still advance it. A folder from 0.5.0 starts from its middle file's date, as the latest may be a wrong one.

**Cost.** Output outlasts its week by the time that its peer was down, and once by up to a week after the upgrade. The budget of 1 GiB holds as before.

**Test.** `OutputTest.outputAgesOnlyWhileItsPeerRunsAndGoesOnAgeingAfterARestart`. An older test let a week pass in one step, and now does so in steps of two minutes.
