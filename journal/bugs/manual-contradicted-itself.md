# The manual contradicted itself, or the brief (X1 to X19, N78 to N81, N84)

**Found by.** A model that listed the promises of 0.7.0, by reading. No run showed a wrong answer from any of them alone, so they have no tests of their own.

| Ids | What became of it |
| --- | --- |
| X1 | The brief's "runs once" cannot hold with its "never lost". A peer that dies just after a command's last step cannot be told from one that died just before it. The default gives one result, and `--at-most-once` gives the other half. |
| X2, X3, X15 | These are [open bugs of shares](shares-missed-on-some-mixes.md). The promise stands, and the known issues say where it is missed. |
| X4 | A task is accepted and claimed on three disks, which the brief's durability needs. Spending allowance adds no round to that. |
| X5, N83 | With no majority of voters, or with three of a shard's replicas gone, returning allowance could spend it twice. |
| X6 | Stopped peers keep votes, so that a stopped pool can come back. The sentence on five peers now names that. |
| X7, N78 | The lists of reruns now agree. A peer whose memory is full must end some task, and it cannot know beforehand which will grow. |
| X8 | The changelog speaks of a task that prints on while its peer stalls, and the manual of one that has to wait. Both hold. |
| X9, X11, X12, X14, X18 | The sweeping sentence now has the exception that another page gave. [The limits of isolation](limits-of-isolation.md) have the reason for X12. |
| X10, X13, X19 | The pages agree now. A task may name 100 jobs in each field, and a request many more. |
| X16 | A cached file is now checked, and [attempts after a restore](attempts-after-going-back.md) have their own entry. |
| X17, N79 | A hung peer is suspected after some seconds, and removed 40 s later. The manual gave 0.2 s for a takeover, but separate machines took up to 0.8 s. It now says a second. That corrects a figure, and makes nothing faster. |
| N80 | A pool of three has too few disks to accept a task while one peer restarts. Larger pools can refuse one for a moment, and the clients send it again. |
| N81 | The kernel counts no task's wait for a CPU exactly, and cannot say whether a task's other processes depend on one that waits for its peer. So those times are estimates, in the task's favour. |
| N84 | No check can see what bytes mean. CONTRIBUTING.md makes that the author's duty, and the manual says to go up one level at a time. |
