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

## Deflating side by side

Three peers and the client shared three cores, with nothing else on them. The pool had two million cancelled results, which made 937 MB of rows and a file of 110 MB. Then it got 2.1 GB of random files. `dd` wrote and synced 880 MB a second there.

Profiles showed that the client spent a third of its time in one thread's deflate, and nearly as much on the JSON and Base64 of rows that shrink to an eighth. Random files went through that thread at 33 MB a second.

- The peer that serves a page now deflates it, and the client joins the pieces into the archive as they are. It inflates each only to check it.
- The JDK's writer of archives takes nothing that is deflated already, so `ZipWriter` does. Objects are deflated side by side, and one whose first 32 KiB do not shrink is stored as it is.
- The format is the same. `restore --check` of 0.9.0, `unzip -t` and Python's `zipfile` all passed the new file.

| Backup | Before, in seconds | After | CPU seconds before: client; peers | After |
| --- | --- | --- | --- | --- |
| Rows, `--without-files` | 12.3 | 7.0, 6.9, 7.2 | 14.5; 11.6 | 5.2; 11.7 |
| Rows and files, to a file | 78, 85 | 17.2, 14.9, 15.5 | 83; 35 | 12.5; 23 |
| Rows and files, to a new folder | 18.5, 20.9 | 16.3, 15.1 | 25; not taken | 17; not taken |

The first row was timed once the peers had served two backups or more. The new client alone, on the old peers, took 17.0 s for the second row, in one run. So most of that gain is the client's.

**The aim is still missed, and the limit is the processor.** The disk needs 2.6 s for the second row, and we take six times that, at 35 CPU seconds on three cores. A result costs the peers 6 µs, and 3 µs more to name its files, and the client 2.6 µs. None of that is serial any more, but for shard 0, which is read last and alone. So more cores should help until the twelve streams are busy, but we had only three, and did not measure that. A result takes 73 bytes on the link, where it took 625, so a link of 1 Gbit/s no longer limits the rows.

What is left, by its share of a peer's profile: decoding results to name their files (20%), deflating (19%), and reading, encoding and passing on the page. A mark on each block of results that names no file would spare the first. We did not build it, as a wrong mark would leave files out of a backup in silence. Python's client has none of this.
