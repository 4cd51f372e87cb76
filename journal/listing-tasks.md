# Listing tasks without an index

No command listed waiting or running tasks. An operator could not ask which item of an array was stuck, or which tasks held up a drain, and found ids only by sending the same task keys again.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| Index rows by job, state and host | Two or three more rows for each task, rewritten at each change of state, at 100,000 tasks a second. Older data has none. | Not built |
| Scan the task rows of each queue, in any state | A job's emptied queues are merged into one row that forgets their numbers, and a finished task's row only points to a block. | Not built |
| List one shard after another | The simplest cursor, but an array's first page would read 1, 5, 6, 9, and so on. | Not built |
| Read what is there: claims, queue rows, then result blocks. Merge the shards at the gateway. | One byte for each lane in a block, which says which states it holds. | Chosen |

A shard's listing follows a task's life, from queue to result, so a task that finishes between two pages is shown twice and never missed. The cursor holds a bookmark for each shard that has more. Bookmarks name stored things, so they survive a failover.

One step on the owner's loop decodes about 48 KiB, plus at most one block, and looks over the open queues and claims. With a rare filter a step finds nothing. The gateway asks again for half a second, and then sends a short or empty page with a cursor.
Finished tasks come newest first, because the result feed already gives the other order, and the latest failures are what people look for.

A listing gives the cause of a wait as one word. The sentence of `why` looks at every queue of the lane and may rank all lanes, so it is worked out for the first tasks of each queue in a step, and the rest share its cause.

## With a million tasks in 1,000 lanes

Four peers of 64 slots ran on one machine of 32 cores, which other work kept at a load of 24 to 64. One job had 500,000 tasks in one lane, and each lane had a job of 500 more. The token was the admin's. HTTP figures are medians of five calls, and commands were run once.

| | Waiting, first version | Waiting | Finished |
| --- | --- | --- | --- |
| The first 100 tasks of the pool | 535 ms | 134 ms | 173 ms |
| 1,000 tasks of the large job, with its lane named | 55 ms | 25 ms | 24 ms |
| A small job, with no lane named | 490 ms | 92 ms | 170 ms |
| `state=running`, with none to find | 451 ms | 68 ms | 22 ms |
| `state=failed`: none among the waiting, one among the finished | 414 ms | 74 ms | 211 ms |
| A task by `JOB:ITEM` | 94 ms | 48 ms | 27 ms |
| All 1,001 jobs | 414 ms | 143 ms | 144 ms |
| `allot queue --job` or `allot job tasks`, 500,000 lines | | 15 s | 18 s |
| `allot job logs`, 500,000 tasks | | | 15 s |
| `allot queue`, a million lines | 455 s | not run again; a page of 1,000 took 135 ms | |

Two things were slow, and neither was the reading.

- Each of 64 shards was asked in turn, and each waited for a commit to prove that it was still the owner. A page already starts from a fresh view, so an owner that knows that view needs no proof, and waits only if it has uncommitted changes. The remaining questions leave a millisecond apart, and their waits overlap.
- A job's counts say between which blocks its results lie. With 63 lanes on a shard the counts just outgrew the one page that was read, and the listing then went through every result: the large job's one failure was not found in the first half second. The search for that range now continues over steps, and the failure takes 186 ms. The result feed still reads one page of counts.

A filter that no count helps, such as a host that ran nothing, read the million results in 3.2 s. While one client repeated that, another lane's round trip from submit to result went from 6.7 and 17 ms (median and p99) to 10.6 and 29. With smaller steps, asked of one shard at a time, it went from 13.5 and 35 ms to 15.9 and 38, under a higher load.

## Asking a shard only in its turn

Each page of a whole-pool listing asked every shard, though the next thousand tasks of a large job are on four. The cursor now keeps the sort key of each shard's next unfinished task, and a shard is asked when that key comes first. Four are asked at once, then eight, and so on, so that a page which needs them all takes few rounds.

Two pools with the tasks above, all paused, were listed in turn on one machine at a load of 23 to 81. The short commands were run once.

| | Before | After |
| --- | --- | --- |
| `allot queue`, a million lines, three runs | 126, 127, 123 s | 75, 87, 86 s |
| `allot queue --job`, 500,000 lines | 20 s | 21 s |
| `allot queue --limit 100` | 0.66 s | 0.73 s |
| `allot job logs` of 500 cancelled tasks | 5.2 s | 0.7 s |

We had expected 30 s. Pages within the large job do take 30 ms, but those of the thousand small jobs still take 125. Those jobs were sent twenty to a request, so probably each page really needs most shards. The last row is another change: the command had asked about each unsuccessful task again, which took 42 s on a busy pool.

## What a task now stores

A result keeps its command as one line of at most 200 characters, and its token's name. For `python3 simulate.py --seed 1234` from `alice`, it grew from 113 to 163 bytes before compression, and the waiting row by 9. A claim keeps its host, as the view forgets a removed peer just when its name is wanted, and how the last ten attempts ended.
Stamping the sender, writing that line and adding up the charge take 0.2 to 0.4 µs a task in a loop of their own. The pool's throughput was not measured again for this.

## Checks

The swarm lists tasks throughout its faults, through a different peer for each page. Every task that existed when a listing began must be in it, at most once unfinished and once finished, and must be on three disks. A planted bug that skips claimed tasks is caught.
