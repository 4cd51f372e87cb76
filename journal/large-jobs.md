# Sending and listing large jobs

**The problem.** Submitting, listing or reading 500,000 tasks took 17 to 37 s. The target is a third of that, and it is **missed**: they now take 0.6 to 0.8 of 0.6.0's time.

Four peers and the command shared four cores with other programs, on a machine at a load of 70 to 225. Its speed changed twofold within minutes, so compare only figures within a row.

## The result

Both pools were up, and each command ran once on each, in turn.

| 500,000 tasks: seconds; the command's CPU; the peers' | 0.6.0 | Now | Time, against 0.6.0 |
| --- | --- | --- | --- |
| `submit --array` of commands that wait | 36.2; 20.5; 46.7 | 28.5; 15.6; 40.4 | 0.79 |
| The same of tasks that run at once, on a new pool | 47.5; 16.2; 109.5 | 40.0; 11.1; 107.8 | 0.84 |
| `queue` | 20.1; 8.6; 16.5 | 13.1; 6.9; 17.8 | 0.65 |
| `job tasks` | 20.5; 10.8; 16.3 | 12.1; 9.1; 14.0 | 0.59 |
| `job logs` | 17.1; 9.4; 15.5 | 11.9; 9.2; 15.0 | 0.70 |

Those runs only counted lines. `benchmark.py --parts bulk --tasks 500000` checks each line, and passed. It had no 0.6.0 beside it, and was slower: 33 and 35 s to submit, 14 and 16 for `queue`, 16 and 17 for `job tasks`, and 18 and 20 for `job logs --headers`. All these runs came before the last change below.

## The roofline

A listed task is 200 bytes of JSON, so a listing moves 100 MB, and neither disk nor network limits it. A task is decoded from its row, encoded and decoded between peers, written and read as JSON, and printed. We reckon 1 µs for each of those six steps: 3 s of CPU, or under 1 s on four cores. A listing now uses 23 to 25 s.

A submitted task passes about as many steps, and two rows go to each of four disks. We reckon 20 µs: 10 s of CPU, or 2.5 s on four cores. It now uses 56 s.

So even perfect overlap would leave 6 s and 14 s here. The rest needs less work for each task.

## What the profiles showed

- The command spent 7.5 of its 14 s in reflection, as it read each field of each task twice: once for the job's fingerprint and once to send it. The pool waited meanwhile, and then the command waited for the pool.
- A shard answers with a part of a page at a time. When the four shards of a lane ran out, one after another, each got a round trip of its own.
- The command asked for the next page only after it had turned this one into tasks. A sixth of its CPU went to a regular expression that looks for control characters.
- In the peers no step of a submission stands out. Looking up keys, digests, the checks and encoding each take 5 to 10% of the protocol thread.

## What each change gained alone

| Change | Measured by | Before | After |
| --- | --- | --- | --- |
| Up to four shards are asked at once, and those that run low are asked with the one that ran out | `queue` of 100,000, three pairs, with one client on two pools | 4.2, 4.4, 3.7 s | 3.5, 2.7, 2.9 s |
| The next page is asked for earlier, and plain text skips the expression. These were not timed apart. | `queue` and `job tasks` of 200,000, with two clients on one pool | 4.1 and 5.4 s | 3.7 and 4.0 s |
| The next batch is encoded while one is on its way, and only keyed or largest tasks are encoded twice. These were not timed apart, but only the second saves CPU. | `submit` of 200,000, with two clients on one pool | 15.4 s, and 8.9 of CPU | 9.8 s, and 5.8 |
| A task's checks use no streams | 500,000 checks with the command's compiler, two pairs | 5.3, 5.5 µs | 3.3, 4.1 µs |

## What lost

We had expected the command's JVM flags, which are chosen for a quick start, to be most of it. Before the changes, generated reflection did cut a submission's CPU from 15.5 to 9.6 s. After them, no flag gained more than the noise, so none changed.

| 200,000 tasks: seconds; the command's CPU | As shipped | Generated reflection | That and the optimising compiler |
| --- | --- | --- | --- |
| `submit` | 9.8; 5.8 | 11.2; 5.3 | 8.3; 6.4 |
| `queue` | 3.7; 2.9 | 3.8; 2.9 | 3.5; 3.4 |
| `job tasks` | 4.0; 3.8 | 3.9; 3.6 | 3.8; 3.7 |

## Not tried

| Option | Why not |
| --- | --- |
| Two requests on their way | Tasks would be queued out of order, and a batch could be stored after one that had a conflict. |
| Send an array as a template and a range | It would remove nearly all of the command's and the gateway's work, and is the next thing to try. It is a new call and a new message. |
| Pass listed tasks through the gateway still encoded, as the result feed does | It changes a message. |
| Read replies straight into records, with no tree | The tree is a sixth to a quarter of the command's CPU in a listing. |
| Read each shard's listing on a connection of its own | The clients would each need the gateway's merge. |
