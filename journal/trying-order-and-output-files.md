# Trying limited jobs, the judge and output files

A model that wrote none of this code tried it on real peers and in simulation.

## A limited job lost its order in four ways

| how | how we knew | mend |
| --- | --- | --- |
| `job rerun` sent results as they are listed, newest first. | On real peers, 16 steps at `%1` ran as 8, 4, 2, 14, 12. | It reads up to ten pages together, and sorts them. |
| A piece of a request was lost and repeated, and stood behind the next piece. | Five stories that drop one message all failed. | A request with ordered items has one piece on its way to each shard, and refuses the rest after a failure. It searches former shards once, as several searches could end in any order. |
| A held job's retry gave up its permit, and another shard heard of the release first. | A story ran 2, 2, 3, 3, 3, 2. | The retry is reported as kept back. |
| Clients drew a new key for a refused item, which put it behind later items on another shard. | By reading, and then a test of each client. | Such items keep their keys. |

**A wrong guess.** We first crashed an owner 0 to 6 ms into a request. All six cases passed on the unmended code, so we dropped single messages instead. Sending all pieces in one line, across shards, was only reasoned about: it would not help, as pieces interleave their items.

[Items that come a minute late](bugs/limited-job-passes-late-items.md) are still passed.

On real peers the order held through retries, a hold, a new priority, `--after` and `--each-line`, through two killed peers with 3,000 items each, and from the end of a roll from 0.8.0. The limit held throughout that roll. Five `--exclusive` tasks on a full pool of three peers overlapped nothing.

### What order costs

These are single runs of sleeping tasks on three peers and four crowded cores, so they are rough.

| tasks | limit | 0.8.0 | now |
| --- | --- | --- | --- |
| 5,000 of 1 ms | 500 | 1.2 s | 1.1 s |
| 5,000 of 1 ms | 50 | 3.7 s | 6.3 s |
| 5,000 of 100 ms | 50 | 12.0 s | 14.2 s |
| 500 of 1 ms | 1 | 3.9 s | 7.9 s |

A place stays empty for about 8 to 26 ms longer between two tasks. That includes `Executor(max_workers=N)` only if its calls have items, which we did not check.

## The judge, and whether new tests can fail

The judge catches a debtor that gathers on one peer for ever, on two peers, or while it is a task ahead, and one whose peer has gathered enough. It also catches a lane that finishes a sixth too little. `FairnessTest` keeps these. The check at finish is laxer than before by design: where the ideal misses on one of ten draws, a lane may miss by twice as much.

With the new rules taken out, all four stories of exclusive tasks failed, as did two of demand and the test of oldest first.

## The pipe tore long lines

Eight tasks appended lines of 10 KB to one file, and 1,517 of 24,000 lines were torn. A pipe keeps only writes of up to 4 KiB whole once it is full, while a file that is opened for appending keeps any.

| option | verdict |
| --- | --- |
| A larger pipe | It only makes this rarer, and uses up the account's pipe pages. |
| Lock the file until a line ends | A frozen task would stop all the others. |
| Hold back what follows the last newline | A list of calls can search only a byte at a time. |
| **With `--append`, put the pipe in packet mode, and join packets until a short one** | Built. None of 8,000 lines was torn, as root or as an ordinary user. |

A write that ends with a whole page looks unfinished, so the relay waits a second for more, and passes on at 64 KiB in any case. So a write can still be parted if it follows such writes and crosses that mark. A small write costs the relay seven calls, in place of two.

Before that mend, these held: 1 GB under a memory limit of 100 MB, daemons, late writers, `--kill-leftovers`, time limits, a cancel, stopped peers and a full disk. After it, we tried a peer that is not root, an image, and a limit of six processes, of which two files take two. `kill -9 -1` in a task also kills its relay, and its next write gets SIGPIPE. Suspension was not tried.
