# Where a task's CPU goes

**The problem.** A short task cost 0.11 to 0.12 ms of CPU over all peers, and we want 0.06. That is still missed.

Figures are from an otherwise idle machine with 32 EPYC cores, with builds in turn. `short-tasks.json` was cut to 20 s, of which 11 were warm-up. So peers were colder than in the whole file,
and share errors, over 9 s, are larger. No run had a violation.

## The profile

async-profiler on eight peers of `8d7bdfa`, on a crowded machine, which inflates the compilers' part.

| Part of the peers' CPU | `short-tasks` | `main-job` |
| --- | --- | --- |
| Encoding and decoding records | 22% | 16% |
| The JVM's compilers | 14% | 29% |
| Writing and syncing RocksDB's log and memtable | 13% | 10% |
| Looking up new keys, which are not there | 7% | under 1% |
| Writing tables | 4% | |
| The scheduler's round | 3% | 2% |
| JSON | 3% | |
| Collecting garbage | 3% | |

The rest is spread thin. Without any codec or compiler a task would still cost about 0.07 ms, so the target needs fewer rows and messages for each task, not just quicker ones.

## The changes

| `short-tasks` | Thousands a second | CPU a task, ms | Suspensions | Worst share error |
| --- | --- | --- | --- | --- |
| 0.3.0 | 99.9, 109.8, 95.4 | 0.119, 0.110, 0.124 | | 7.4, 4.5, 8.2% |
| `8d7bdfa`, the new scheduler | 121.6, **65.7**, 102.9 | 0.102, **0.192**, 0.112 | 4,766, **15,344**, 2,336 | 7.4, **37**, 8.0% |
| `fbb54be`, no taking back under congestion | 118.7, 125.9, 122.6 | 0.106, 0.096, 0.099 | 87, 849, 111 | 4.4, 5.5, 3.5% |
| `26ef3a3`, the codec and the run queue | 131.2, 136.2, 137.1 | 0.099, 0.091, 0.092 | 146, 3,063, 686 | 4.9, 8.8, 7.1% |
| The same, with less inlining (`b047d65`'s flags) | 124.8, 125.5, 130.7 | 0.095, 0.096, 0.091 | 448, 369, 211 | 3.5, 4.2, 3.5% |

The first two rows ran in turn, and so did the last three, on another machine of that kind. `60ba4ef` was not run.

**The codec** (`d88d2a1`). A third of its time was Jackson's reflective call for each component, though most are null or a number, and its look-up of each by name.
`RecordWriter` gets all of a record's values in one call, and `RecordReader` fills them by place. Jackson still does everything else, and a test holds every record to Jackson's own bytes, so stored data is unchanged.
[Blackbird](write-path.md) had gained nothing on batches. A generated codec would gain more, for far more code of our own.

**The run queue** (`26ef3a3`). Each task's end copied and filtered all the suspended tasks of its worker. A pool that stops thousands for lack of CPU then has even less.
That would explain the run at 65,700, but it was found by reading, and that run was not profiled. It was measured only together with the codec: 1.11 times the rate.

## Less inlining, which lost

`-XX:InlineSmallCode=1000 -XX:FreqInlineSize=100 -XX:MaxRecursiveInlineLevel=0` (`b047d65`, reverted) makes compiling cheaper. The no-op test has four peers of 1,600 slots on 16 cores,
and four clients that each send 1,000 tasks a request. It times 100,000 tasks after 50,000, twice on one pool. The two kinds of pool ran at the same time, on a half of the machine each.

| | Default | Less inlining |
| --- | --- | --- |
| No-ops, first time: thousands a second | 23, 25, 25 | 28, 48, 70 |
| Their CPU, ms | 0.19, 0.19, 0.19 | 0.14, 0.10, 0.09 |
| No-ops, second time | 54, 65, 64 | 53, 56, 77 |
| Their CPU, ms | 0.11, 0.10, 0.10 | 0.09, 0.09, 0.09 |
| `main-job`, from its 14th to its 24th second: CPU a task, ms | 20.2, 17.9, 20.0 | 17.5, 17.5, 16.7 |
| Start wait, median, ms | 6.4, 6.2, 6.5 | 7.1, 7.0, 6.7 |
| Start wait, p99, ms | 15.4, 14.4, 16.2 | 15.4, 13.2, 13.2 |
| Resident, MB | 227, 220, 223 | 205, 205, 204 |

It helps a new peer, but cost a warmer one 8% of its rate, and peers run for days. For a pool that lives only minutes, put these flags in `ALLOT_JAVA_OPTS`.

Before the codec's change the second time gave 38, 51 and 58 thousand. RabbitMQ ran 50 and 53 thousand at 0.25 and 0.24 ms, and Valkey 17 to 19 thousand, side by side on one disk, which may have slowed Valkey's syncs.
So allot has 1.2 times the best rival's rate once warm, and half of it on a new pool. We want twice.

## Next

- **No-ops wait for their admission**, and use about 6 of the 16 cores. In a timed run the last result came within 40 ms of the last acknowledgement, and a request took about 50 ms. Why so long is not known.
- **Key look-ups** take 7 to 12 µs each on the loop, mostly to find the right part of each young table's filter. Whole filters would be quicker, but a store with days of keys could not cache them. Not tried.
- An owner encodes each append once for each follower: 2%.
