# A health check outlived its peer, or kept it down

Model testers noted both by reading.

**A check that hung was left running.** A stopping peer interrupted the check's thread, and could exit before that had killed the program. It now waits for the thread, for up to a second. `HealthTest.aStoppingPeerWaitsForItsProbeToCleanUp` shows it.

**A check on a late mount kept the unit down.** A missing program was an error of usage, with the code 2, after which systemd does not start the peer again. It now gives the same message and the code 1, as does a missing `--notify-program`. `UsageTest.aPeerWhoseHealthCheckIsNotMountedYetMayBeStartedAgain` shows it. The unit itself was not run.

**What is left.** A notify program that ends by `kill 0` has the code of one that a shutdown cut short, so its notice comes again. `NotifyProgramTest` has the expected failure.
