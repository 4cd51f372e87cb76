# Trying warm interpreters, chunks and raw output

A model that wrote none of these tried them as root, on real pools of 3 to 5 peers. They had six shared cores of a machine whose load was 90 to 200, so nothing was timed.

## Three tests that failed now and then

The author had guessed that other peers on the host caused all three, and made `ForkServerTest` skip if they came or went. That was only one of three causes.

- With a trace in `Cell.canServe`, 6 of 48 runs of its tests failed. Three servers were discarded because the hidden paths had changed. Five were discarded though those had not: the test's peer folder was under 20 ms old, so its `Stamp` never holds. The skip would not have covered these. Each test now runs in a JVM with its own mounts, and waits for that folder to settle.
- `HostChangesTest` already had its own `/var/tmp`, and used up its inodes to have a launch refused. But the remount outdates the spare cells, whose removal frees inodes. With a pause of 50 ms after each is discarded, the test failed as in CI. A read-only mount now refuses the launch, and the assertion is the same.

## What was mended

The tests are in `test_shared_processes.py`, and each failed before its mend.

| Found | Mend |
| --- | --- |
| A call could change its server's ulimits, cores, scheduling policy and disk priority for later calls, and leave them keys and System V queues. | The server compares these after each call, and ends with the task if one differs. That costs 0.04 ms in a loop. A filter of system calls would also have refused what calls may do to their own children. |
| A preloaded module's `try: import fast` kept its fallback after `fast` was added. A zip on the path was read by its old index, which gave a wrong value. | A last finder notes what was looked for in vain, and the server watches those places and every zip. It now also watches the user's `site-packages` before that exists, which has no test. |
| Values in a chunk waited for a later call that was long, so `map(timeout=3)` gave none of the five that a local pool gives. | A chunk whose time is up prints its outcomes so far, and not only their count. |
| A signal that a call had blocked went to the chunk's timer thread, and killed the process. | That thread blocks all signals. |
| Chunks could be stored before their job was open. Had the program died then, the job would have succeeded without their rests. | Nothing is sent until the job is open, which adds a round trip to a `map`. Eight real kills did not hit this gap, and a delayed request showed it. |

## What held

- Served tasks kept their own time limits, signals, cancels, CPU figures under slowing, and lanes' identities. Four that were evicted got SIGTERM, ran again and paid only for that run. 150 cancels at random moments spoiled no later call. Nor did a call that killed its server, which fails only itself. Idle servers were gone after 68 s, and 3 s after their peers were killed. 5 MB that a served task printed while every peer was paused came whole.
- Twelve of 14 kinds of `map` gave the values and exceptions of `ProcessPoolExecutor`. One was the signal above, and one counts threads. Timeouts and shutdowns cancelled all tasks, and no follower of a killed program started.
- After the mends, 2,400 chunked calls were right through 4 kills and 3 pauses, and no `at_most_once` call ran twice.
- 71 runs of `submit --wait` gave 6.8 GiB of random bytes with the right checksums, through 17 pauses, 9 drains and 3 kills. They wrote to files, pipes and slow pipes, some with a retry that printed other bytes. `job logs` of 60 uneven tasks was exact, also with a peer paused.

## What is left

- An idle server's memory is still not charged to its lane. Charges count slots, and it holds none.
- A `joblib.Parallel` that is used again after an error can return values of its earlier run. joblib 1.6 does so with its own backend too, in 8 of 8 tries.
- `map` pickles its function once, so a generator of arguments that changes a global is not seen by later calls. 0.6.0 pickled it for each call.
- Named accounts were not tried with a server.
