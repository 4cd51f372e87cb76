# A command's stream outlasted a retired pool key (Q33, in part)

It was known from reading.

**Cause.** Only the protocol's links were checked for a key that had been retired since their handshake. So whoever had opened `allot exec` with the old key kept a shell in the task.

**Fix.** The task's peer checks each such stream once a second, and hangs up.

**Cost.** Every stream that was opened while the old key was accepted ends at its retirement, whichever key its caller had.

**Test.** `TlsNetworkTest.andTheStreamsOfItsCommands`.

**The rest of Q33** stays. Only a tmpfs's `nr_inodes` bounds empty files, and [no rule without memory](restore-reuses-lane-identities.md) keeps all lanes' user numbers apart.
