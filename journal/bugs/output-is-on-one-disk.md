# Long output is lost with its peer's disk (N5, open)

**Found by.** It was known from reading.

**How it shows.** `allot logs` has only the last 4 KiB once the task's peer is gone, unless that was a worker-only peer with a file store.

**Cause.** Only worker-only peers copy output to the store.

**Fix.** None was built. Letting every peer copy takes one line in `PeerFiles.keepOutput`, but by reading it brings two worse faults. Copies count toward the file quota for a whole retention, so a lane that prints much would begin to lose its collected files. And a local pool's store shares its peers' disk, where output is now bounded at 1 GiB a peer and would then be bounded only by the quotas. A sound mend needs an allowance for output apart from the file quota. A pool with no store would still have one copy.

**Test.** `test_output_outlasts_its_peer` is expected to fail.
