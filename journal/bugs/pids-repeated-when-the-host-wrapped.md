# Tasks got earlier tasks' pids again when the host's pids wrapped

Id: K74. A test of pid ranges had failed once beside other pools, and nobody had noted which.

**Cause, as far as it can be known.** A task's first pid follows from the host's last one. That host has 32,768 pids, and other pools use them up in seconds. `SurroundingsTest.aTaskDoesNotMeetTheFilesOfEarlierPids`
wants 100 different pids, and 100 draws from 32,768 hold a pair one time in seven. We showed the repeat by setting the last pid by hand, and did not see the old test fail again. Our first guess, that other pools' locks crowd
out the test of narrow ranges, was wrong: their ranges lie above 32,768.

**Fix.** The peer counts the host's pids on past each wrap. A cell has four million since Linux 6.14, so a repeat now takes at least half a million forks on the host.

**Test.** `HostChangesTest.tasksMeetNoEarlierPidWhenTheHostsPidsWrap`.
