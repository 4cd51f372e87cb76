# A bound on everything that a peer holds

**The problem.** 0.3.0 bounded each queue, but not their sum, and each lane's requests, but not their replies. One team could stall or kill a peer with ordinary calls.

**One rule for sharing.** A fixed limit for each user either wastes memory or does not bound the sum. A limit on the sum alone lets the first user shut out the rest.
We took dynamic thresholds from packet switches (Choudhury and Hahne): a user may take more while it holds less than is free. `SharedSpace` is that one comparison.
It divides a shard's open queues and the intake among lanes, HTTP memory among tokens, reads among teams, and send buffers among links.

| What grew | Now |
| --- | --- |
| 64 KiB read ahead for each queue | 2 MiB for the shard, in equal parts. Jobs take turns, the worst case for evicting the least recently used. |
| A scan of all the job's shelved queues for each new one | A shelved queue never comes back. Its counts are added to one row for the job. |
| Queue numbers, which that uses up faster | 64 bits. Wrapping was no option, as a task's id would come twice. Keys below 2^31 keep their bytes. |
| A scan of the lane's queues for each start and admission | An index by shape. |
| Listing and cancelling jobs, shelving, passing cancelled tasks | Pages of a few hundred rows, which callers take in turn. |
| Unread replies | Counted until the kernel has them. Past its part, a token's long replies become 503. |

A reply's size is known only once it is fetched, and a waiting call holds nothing. So HTTP does not reserve memory ahead: the gateway bounds the questions in progress to each owner,
and HTTP drops what does not fit. A call with no body is harmless to repeat.

**Measured** on three real peers, on a 32-core VM at a load of 25 to 40, one run each. Another team meanwhile submitted a 10 ms task and waited for it, over and over.

| | 0.3.0 | `a187047` and later |
| --- | --- | --- |
| A priority for each task | 19,400 accepted in 41 s; the other team waited up to 3.1 s | 42,400 in 11 s; 0.4 s |
| 200,000 tasks in 200 jobs: live heap added to the pool | 97 MB | 8 MB |
| 1,000 connections that ask 8 times for 2.4 MB, and read nothing | a peer died at 360 in an earlier test | 133 MB of live heap; the other team waited up to 0.06 to 0.6 s |

**What is left.** Sizes on the heap are estimates: a command of very many one-letter words takes about ten times its count. A job's cancel, a takeover and the metrics each look at all of a shard's claims in one step, which slots bound.
Sockets on the peers' port that never finish a handshake are bounded only by its timeout.

## Limits of requests and connections

These details held when the manual was shortened for 0.9.0.

The command, variables, script and input may have 256 KiB together. As Linux requires, one argument or variable must be under 128 KiB. A variable's name may have 4,096 characters. `PATH` may name 4,096 folders. Arguments, variables and paths must be UTF-8.

| What | Limit | Beyond it |
| --- | --- | --- |
| A body | 16 MiB; 1,000,000 JSON tokens, 100 deep | 413; 400 |
| One token's requests and unread replies on a peer | 64 MiB of large bodies (counting 50 bytes more for each string), 128 MiB of large replies and 64 MiB of small ones; twice that for all tokens | 503 |
| One token's calls with no body or `wait` | 64 at once | They queue. |
| One token's overlapping calls of the same `GET` without `wait`, on a peer | A twentieth of the time, but at least 20 in a row and 4 a second | They wait up to 250 ms, and share an answer. |
| One connection | 32 pipelined requests; 2 minutes idle, or a minute or two in which a reply makes no progress | It is closed. |
| A lane's waiting tasks | `max_waiting` tasks, and 1 KiB for each of those, but at least 1 GiB | 429 |
| The tasks that a job lacks | 50,000, of 1,000 requests | They are only counted. If their request named no part, the job must be closed by hand. |
| Names in a request's `after` that are not in their tasks' lanes | 1,000,000, divided by the lanes that the token sees | 400 |
