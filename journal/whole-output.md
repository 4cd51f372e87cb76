# Output that is whole, or a failure

**The problem.** `submit --wait -- seq 1 3000000 >out` wrote 1,083,172 lines and exited 0: a peer keeps the first MiB and the last seven, and
the client read them after the end. Once the peer was gone, the gateway passed off the result's tail as the stream, notice and all. Standard error was mixed in.

## Any size, on a bounded disk

Only the chosen option was built; the others were reasoned about.

| option | why not |
| --- | --- |
| Keep everything on the peer | One team fills the disk. A quota is only a larger ring. |
| Follow as it comes, and fail at a gap | `seq` prints its 21 MB many times faster than the client reads, so the example itself would fail. |
| Push to the client over one connection | The client reaches any peer, not the worker, and must survive losing that one. It needs the offsets anyway. |
| **Hold the task back** | Chosen. It is what a pipe does. The reader's next offset is its acknowledgement, so peers in between keep no state. |

The peer must know of the reader before the first byte, so the task says `followed`. That is no part of its digest: the same key with and without
`--wait` is one task. Only calls with `reader=true` acknowledge, or a colleague's `allot logs` would free bytes that the reader still needs.
The hold is a lease of one minute, so a killed client costs the task that long at most, and only if it prints over 6 MiB. The client renews it while it is blocked in a write.

**Measured** on 5 peers of a busy 32-core VM, one run each: the 3,000,000 lines came exact in 2.7 s, and also to a reader that first slept for 75 s. 1 GB took 44 s, or 22 MB/s:
each piece of 256 KiB is a round trip that first reads the task from its shard. Bulk data belongs in `--stdout`. A line showed 0.2 to 0.35 s after it was printed, counting the start of the Python that measured it.

## When the task starts again

0.3.0 gave one clean copy across retries and crashes, because it printed only at the end. Printing as it comes gives that up, as a pipe cannot be unwritten.

- With `--retries`, a second attempt is expected and will differ, so standard output is spooled on the client, as before.
- Without, only a dead peer causes one. A regular file is cut back, if its size shows that nobody else wrote to it. A pipe goes on if the new attempt's first bytes have the old checksum, and else it is a failure.
- Spooling always would have kept the old promise whole, and shown nothing of an hour's build until its end.

Killing the task's peer on a real pool gave an exact 15 MB through a pipe, the second attempt alone in a file, and exit 125 for a pipe whose attempts differed.

## No file for little output

A stream stays in memory up to the 4 KiB that a result holds, and is served from the result afterwards. The first plan was to put byte counts in the result, to tell a whole
tail from a cut one. None are needed: the notice makes a cut tail longer than 4 KiB, and a changed byte shows as U+FFFD. Results of 0.3.0 read the same way.
Binary output gets a file, and so does an attempt that may be retried, as no result will hold it.

Files are never synced, so after a power cut one could look ended and hold zeros. A sync for each would compete with the log's. Instead the header gets a CRC32C at the end,
which is checked at the first read after a restart, and a file that was never ended never says `ended`.

## Whose output goes first

The store counted each file as 16 KiB and dropped the oldest, so any team erased all others' output with 65,536 `echo`s. Those now make no file. For the rest,
the lane that holds the most loses its oldest. A fixed quota for each lane would waste the budget where one lane of a thousand prints.

## Secrets in a failed task's request

`job rerun` needs the variables, and every holder of the lane's token could read them. Masking them in the command line hides nothing from `curl`. A `rerun_of` field would cost the
gateway a read for each task, and break programs that submit `request` again. Encrypting them in the reply needs no state, and those programs work as they are. The key depends on the command and the other variables, or
the reader would submit the sealed value to `env`. Sealing every variable was rejected, as people tell failures apart by them; the price is that a secret with an innocent name is still shown.
