# Bugs

Each file tells of one cause: who found it, how it showed, why, what was done, and which test shows it. A bug that is still open has a test that is marked as expected to fail, and a line among the [known issues](../../docs/known-issues.md).

To find a bug, search this folder for its id. `K1` to `K92` number what was already known or suspected at 0.5.0. Ids such as `history-10` name a tester's part and the find's number in it, and those that begin with `recheck-` come from attempts to break the mends. All testers were models.

## Known, with no test

These have no expected failure, for the reason given. None was mended unless a file here names it.

| Id | What | Why there is no test |
| --- | --- | --- |
| K2 | Output beyond the last 4 KiB is on one disk, and can be lost with it. | It is a [stated limit](../../docs/tasks.md), and the loss is reported. |
| K3 | A replica that is far behind is emptied before it is copied. | By argument it breaks no promise. Footprints are kept from the last whole set on, so a copy is emptied only if that set did without it, or a later copy is whole besides. Three other disks then have its rows, unless they are lost. |
| K7 | A task that is suspended for memory can see EINTR, or a short read: `dd count=1` once copied 45 MiB of 300 from `/dev/zero`, and succeeded. | That is how the kernel's freezer works. The other choice is to kill it. |
| K9 | Three black-box scenarios were 0.1 to 0.2 s off. | It is unconfirmed, and needs 13 quiet cores. |
| K11 | A task can lose its user name for 2 to 7 ms at a `useradd`. | It is a race that needs `nss-systemd`. |
| K16 | `usage --by job` can be low for a job that was once among the smallest of over 100. | It is a stated limit of bounded storage. [The rest of K16](small-faults-in-reports.md) did not reproduce. |
| K17, K18 | Alerts, blame and the judge of shares have blind spots. | They are gaps in checks, and give no wrong result themselves. |
| K19 | A jar that is replaced by hand may run its old classes. | The JDK does that, and the manual says what to delete. |
| K20, K67 | A shard that has lost three replicas waits, and so does its allowance. | The promise is for two. Going on could lose accepted tasks. |
| K22, K23, K30, K32 | At 4,000 peers, a large crash, take-back or spreading split stalls others for seconds, and slow peers take turns being sidelined. | They were seen at that size, and the stalls were not traced. |
| K27, K28 | A store cannot free a disk with less room than one compaction needs, and running tasks freeze once the reserve fills. | They are [limits of a full disk](../full-disk.md). Neither loses anything, and the status says to free some space. The second is reckoned, not measured. |
| K29 | An internal error in applying a view ends the peer. | It is meant to, as half-changed votes or copies could give a wrong answer. A proposer tries each decree first, and no input is known to cause one. |
| K33, K66 | Starved peers or cores delay clients and failover by seconds. | They depend on the load of real cores. |
| K45, K46 | A lane can share a user number with a forgotten lane or another pool's, by a chance of 1 in 22 million, or of 1 in 30,000 in a container. | [No rule can be sure](restore-reuses-lane-identities.md) without memory or agreement. |
| K40, K42, K43, K47, K50 | Isolation is weaker under an ordinary user and under Landlock. Secrets with innocent names are shown. Two credentials give much. | They are [limits](limits-of-isolation.md), which the manual states. |
| K62 | Short windows are off. | See [shares](shares-missed-on-some-mixes.md). |
| disks-4, record-4, recheck-core-1, recheck-core-3, recheck-store-3 | Two running members of four voters wait for a third voter's disk, or for `allot recover`. | [Going on could make two pools](half-of-four-made-two-pools.md), so ordinary tests require the wait and its remedy. The finds' own scripts fail. |
| K64 | A slowed borrower held a lock for 31 to 34 s, against 30. | It happens in some runs on 13 quiet cores, and the cause is unconfirmed. |
| K68 | A crashed peer was ready only after 34 to 130 s. | That was on an emulated machine, and is unconfirmed on a real one. |
| K75, K78 to K80 | Some checks have had no clean run. | They are gaps in testing. |
| K81 to K92 | A command can run twice, three lost disks can lose tasks, and the like. | They are limits by nature, which the manual states. |

These were seen while other bugs were mended, mostly by reading. They have no test.

- A peer of 0.5.0 that never voted has one state file. If that is damaged at the upgrade, its store is [taken for another pool's](store-of-another-pool.md) and must be moved away by hand. Nothing tells the two apart, so `ForeignStoreStoriesTest` asks only that it says so and loses nothing.
- A dead peer keeps its vote until it is removed, 13 s later, even if a new peer has joined meanwhile. So four deaths within that time can stop a pool that never had fewer than four running. That is more than the two failures that five peers promise, and a suspect must keep its vote while it may still be restored.
- A follower that another program sends does not wait for [an `Executor`'s unsent calls](gaps-in-sending-jobs.md). The pool cannot know of them.
- A running task misses a later mount on a host with private mounts. That is what private means, and the manual says so.
- A killed peer loses what its running tasks printed, if that is under 4 KiB, and reading it then fails. It is the stated price of [writing no file](../whole-output.md) for little output.
- Only a tmpfs's `nr_inodes` bounds the empty files that a lane leaves there, since the kernel counts their memory with its caches. The manual says to set it.

K70 to K73, K76 and K77 are [tests that were made easier](../eased-tests.md).
