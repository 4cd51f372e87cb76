# The speed of a backup

## The problem

A backup wrote 1 MB a second in a pool with 26 million results, and took 288 s for 57 MB in a troubled pool of 4,000 workers. By reading, the client asked for one page of one shard at a time, and each page waits for a turn at its shard's owner. So a backup's time was the sum of all those waits, and neither the disk nor the link was busy. Each small file was a call of its own too. The command also ran without the optimising compiler, which alone uses the processor's SHA and AES instructions.

## What changed

| Change | Measured |
| --- | --- |
| The Java client reads eight shards side by side, each into a file without a name, and then copies each into the archive. | 200,000 tasks, half of them cancelled, took 3.2 s, against 4.2 s with the client of 0.9.0. That is one run each, on the same peers. It now reads twelve, with the threads that copy files, which was not measured. |
| It saves up to 100 small objects in a call, and syncs each folder once. | 200,000 tiny files took 29 s, with a build running on the same cores. |
| It restores up to 48 small objects in a call. | One call each gave 2,000 objects a second. In batches the first 1.8 million took 7 minutes, which is 4,300 a second. |
| `backup` and `restore` get the JVM flags of other commands that move gigabytes. | Not measured by itself. |

Three peers and the client shared three cores with other work, so all these runs were bound by the processor. They cannot show what reading side by side gains where pages wait. A run with delay on the link was planned, but the kernel had no `netem`.

## What stands in the way

A folder's objects are synced one by one. In a backup of five million, three quarters of the client's CPU time were the kernel's, and most threads were in `fsync` whenever we looked. One `syncfs` at the end would do, as a later backup checks each object that it finds, but neither Java nor Python has that call. A folder store syncs each object and its folder in the same way.

Python's client reads eight shards at a time too, which was not timed. It still puts one object in a call.

## With four million results

Three peers and the client had 32 quiet cores, and talked over loopback. Sixteen lanes each had a cancelled array of 250,000, which made 1.6 GB of rows in 64 shards, and a file of 215 MB. The releases ran in turn on the same data.

| | Seconds | Rows, MB/s | Results a second |
| --- | --- | --- | --- |
| 0.9.0 | 70.7, 70.5, 64.9 | 23 | 57,000 |
| Now | 20.3, 20.3, 20.0 | 79 | 197,000 |

A profile with one million results on three cores had shown that Jackson's base64 took 53% of the client's CPU time, and 15% of a peer's. With the JDK's, the client's time fell from 9 to 15 s to 6 s. The peers' did not fall measurably.

As base64 the rows are 106 MB/s, which is most of a link of 1 Gbit/s. But that disk wrote 2 GB/s, so on a faster link this is far from half of the limit. The client deflates on one thread, at about 230 MB/s on the slower machine. The peer that serves a page decodes all its results to name their files, which was a third of its time, and a shard's next page is not read meanwhile. Pages that their owners compress, and send as bytes, would be the next step.

The 288 s in a troubled pool may have had [another cause](bugs/backups-failed-while-workers-came-and-went.md).
