# The speed targets

A survey of 0.6.0 set fifteen targets. This is where each stands in the journal, with the entry that says what was tried. Nearly all figures in the first table are from crowded machines. [Later runs on quiet cores](#on-quiet-cores) replace them. [The manual](../docs/performance.md) has the latest ones. A roofline is reckoned, unless it names something that was timed.

| What | Target | Result | Roofline | Entry | Not tried, or not timed alone |
| --- | --- | --- | --- | --- | --- |
| One job hands over to the next | Twice a task's round trip | Unsettled: 36 against 28 ms, and 57 against 24, in two runs of `benchmark.py --parts client` at loads of 100 to 240. It was 137 to 181 against 5. | About one round trip: the result, the report and the verdict each take a commit, and then the task starts. | [Job records](job-records.md#push-and-not-poll) | Letters replaced a poll of 250 ms as part of a redesign, and were not timed alone. Nothing else was aimed at this row. |
| `submit --wait` with 1 GiB | 3 times a local pipe | **Missed**: 4.4 s, or 5.9 to 7.6 over HTTPS, against the pipe's 0.7 to 1.4. It was 28.7. | 1 s, if all steps overlap | [Quick output](quick-output.md) | One streamed reply was not tried. |
| `Executor.map` of small calls | Twice Ray | Met, narrowly: 2,895 and 4,057 a second against 1,447, for 3,000 calls. Ray was not run with 10,000, of which allot made 10,434 a second. | A local pool's 12,261 | [Chunks](chunks-of-a-map.md) | |
| The same by `submit` | Dask's rate | **Missed**: 150 a second against 334. Under a far higher load it was 187 against 129. | 3 ms of CPU, or 1,300 a second on four cores | [Warm interpreters](warm-interpreters.md), [single calls](single-calls.md) | Sending the program only once, and forking early, were not tried. |
| One call's round trip | Under Dask's | **Missed**: 27 ms against 11, and later 36 against 13 | `/bin/true` in a job, and 1.5 ms | [Single calls](single-calls.md) | Sparing the commit of the job's record was not tried. |
| A call with 100 MB | Twice a local pool | Met, with a shared folder: 324 to 524 ms against 278 | The local pool's 278 ms. None was reckoned. | [Warm interpreters](warm-interpreters.md) | Three changes were timed only together. |
| `/bin/true` a second, warm | 0.8 of Valkey's, and twice Ray | **Missed**: about 0.3 of Valkey's. Ray was not run again. | 0.83 of Valkey's | [New pools](new-pools.md) | One thread for all commands was not tried. The launch's changes were counted, and showed no gain in time. |
| Its CPU and system calls | 1.0 ms | **Missed**: 3.1 to 3.9 ms, or three times its own process. 204 calls, from about 290. | 0.85 ms, or 1.5 times its process, and 100 calls | [New pools](new-pools.md) | As above |
| The first 15,000 commands | 0.5 of Valkey's | **Missed**: 0.12 to 0.21, where 0.6.0 had 0.10 to 0.15 | The warm one. With no optimising compiler, a command still cost 4.1 times its process. | [New pools](new-pools.md#the-compilers) | JDK 25 cannot cache compiled code. |
| Median start wait, idle | 1.5 times Valkey's | **Missed**: 7.3 ms once warm, against 2.4 to 3.2. Delayed compiling made it worse, from 5.9. | A commit and a prepared start, which were timed apart at 1.4 and 1.7 ms | [New pools](new-pools.md), [prepared commands](prepared-commands.md) | **Nothing was tried for this row.** |
| `allot submit` | 100 ms, or 4.2 times a bare JVM | **Missed**: 240 ms, and 397 over HTTPS, where `java -version` took 56 | 3.5 times a bare JVM, with picocli | [Start-up](command-start-up.md#https-and-the-jars-of-a-peer) | Options without annotations, and a native image, were not tried. The last changes were timed in groups. |
| 500,000 tasks | A third of 0.6.0's time | **Missed**: 0.8 to submit, and 0.6 to 0.7 to list or read | 2.5 s to submit and 1 s to list, on four cores | [Large jobs](large-jobs.md) | Arrays as templates were not tried. Two pairs of changes were timed together. |
| CPU for a synthetic task | 70 µs | **Missed**: 133 to 157, where 0.6.0 had 139 to 160 | 50 µs | [A generated codec](generated-codec.md) | **Fewer rows, and look-ups or encoding off the loop, were not tried.** The codec was timed only with kept offers. |
| 24 peers against 3 | 1.3 times the CPU | **Missed**: 3.7 times, from 4.7 | About 1.3: four copies in place of three. It needs full batches. | [Kept offers](kept-offers.md) | Fewer owners, fixed replica groups and leases were not built. The ratio is that of the first form. |
| 80 four-core machines | 500,000 a second | **Missed**: 258,000 and 304,000, where 0.6.0 had 283,000. No answers were checked. | The slots allow 640,000. | [Separate machines](separate-machines.md#short-tasks-on-80-machines) | **Several loops in a peer were not tried.** |

## On quiet cores

[Each ran three times](timing-0.7.md). The last two rows above were not run again.

| What | Result | Verdict |
| --- | --- | --- |
| Hand-over | 11 to 15 ms, or 1.5 to 1.7 round trips | Met |
| 1 GiB of output | 4.2, 4.5 and 2.5 times the pipe | **Missed** in two runs |
| `map` | Nine times Ray's rate or more | Met |
| Calls by `submit` | 863 to 986 a second, against Dask's 185 to 238 | Met in that run, but short of the 1,042 that Dask once had |
| One call | 18 to 20 ms, against 10.8 | **Missed** |
| A call with 100 MB | 0.8 to 1.2 times a local pool | Met |
| `/bin/true`, warm | In turn with them, 0.6 to 0.7 of Valkey's rate, and 1.5 to 1.8 times Ray's | **Missed** |
| Its CPU | 2.1 to 2.2 ms | **Missed** |
| The first 15,000 | 0.23 to 0.36 of Valkey's rate, through the Python client | **Missed** |
| Idle start wait | 2.2, 2.1 and 1.9 times Valkey's | **Missed** |
| `allot submit` | 213 to 227 ms | **Missed** |
| 500,000 tasks | 0.7 of the time to submit, and 0.5 to 0.6 to list or read | **Missed** |
| CPU for a synthetic task | 134 to 155 µs | **Missed** |
