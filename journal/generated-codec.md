# A generated codec

**The problem.** Encoding and decoding took 13% of four saturated peers' CPU, and a quarter of their protocol threads'. On 24 peers with only the C1 compiler they took 22%. [Earlier](cpu-for-a-task.md) we had removed Jackson's reflection, and left its generator and parser.

## Options

| Option | Verdict |
| --- | --- |
| Decode on other threads | Not built. It adds a hand-over to every hop of a start, and saves no CPU. |
| Generate each record's code on top of Jackson's generator and parser | Not built. It would save the boxing, but not the parser's state or its set-up for each row. |
| **Generate it on a small CBOR reader and writer** | Chosen. The bytes stay the same, so no stored data changes. |

Jackson still defines the format. `EveryRecordTest` holds each record to its bytes, and it handles the few types that have no quick form. The one difference is that a long text is no longer written in chunks. Both kinds are read.

## What it gains

| Part of four saturated peers' profile | Before | After |
| --- | --- | --- |
| Encoding | 8.3% | 5.5% |
| Decoding | 5.0% | 1.6% |

The second profile also has [kept offers](kept-offers.md), which spare some messages. A third of the remaining encoding was the growth of buffers, so a buffer now starts at the size of the last value of its type. That was not measured.

Alone, the codec was not timed on a quiet machine. With kept offers, `short-tasks` on 32 idle cores gave the figures below. It was cut to 40 s, and each build ran three times, in turn.

| | Thousands a second | CPU a task, ms | Worst share error |
| --- | --- | --- | --- |
| 0.6.0 | 87, 97, 100 | 0.160, 0.149, 0.139 | 8.1, 2.8, 3.3% |
| The codec, and kept offers in their first form | 108, 105, 88 | 0.136, 0.133, 0.157 | 3.9, 6.9, 7.7% |

The ranges overlap, and **the target of 0.07 ms is missed**.

## A wrong turn

At first, any input that the quick reader did not expect was read again by Jackson, which would also word the errors. But Jackson alone dropped components that it did not know, where a peer must refuse them. `CodecTest` caught that, and there is now one reader.

## Where the rest goes

These are parts of four peers' CPU after 45 s of load, on a crowded machine.

| Part | | Idea, not tried |
| --- | --- | --- |
| The optimising compiler | 26% | It ends by itself, but not within a short benchmark. |
| Inserting rows, and writing and merging tables | 28% | A task still has 3.6 rows on each of four disks. Insert them half a second after the redo log has them, so that a brief task's two versions become one. |
| Looking up new keys | 5% | One call for all the keys of a request. |
| Socket writes | 2.5% | |

A replica is sent 880 bytes for a task. About 200 are the old value of a journal row that nothing can need again, and by our count 120 are nulls at the ends of records. Nothing else on the protocol thread is over 3%. Several loops were not tried.
