# Modules and names

## The problem

A review of 0.4.0 found the code pleasant line by line and hard as a whole. When this work began:

- `allot-core` held the whole protocol. Membership and replication imported each other, and no rule held any layer but the scheduler's.
- Their tests lived in `allot-sim`, so a change to either needed everything built.
- Five packages were flat, with 42 to 72 files each.
- 34 class names occurred twice or more, and `Host` five times. Metaphors stood for the papers' words: `Chair`, `Doorman`, `Copy`, `Footprint`.
- `allot peer` had a hidden `--tampering`, and `allot up` needed the bench.

## What was done first

Three things would have changed unnoticed in a rename.

- **Tags.** A sealed record is sent and stored under its simple name. `TagsTest` now pins all of them. Within minutes it caught a message that had just been added. `Bench` and `Unbench` became `Sideline` and `Reinstate`, and keep their tags.
- **The swarm's fingerprint** folded in each message's full class name, so a move would have hidden whether a seed still replays. It now folds in the tag.
- **Planted bugs** are edits to source text, found by path. They had to move and be renamed with the code.

The cycles were thin. Membership needed only `ShardPlanner`, a pure function of views, which moved to `view.plan`. The simulated network named two of membership's messages, and now tests for a marker. The launcher needed one formula from the store.

## One mechanical step

The code was still changing, so the move was a program and a table of names, not a branch. A text search cannot tell five classes called `Host` apart, so the program used the compiler's own resolution of each name. It moved the files, renamed classes and the variables called after them, wrote the imports, and made public whatever was now used across a folder.

Before and after it, 200 swarm seeds gave the same fingerprints and counts, and four simulated workloads the same reports.

**The price is visibility.** Java has no access between package and public, so about 1,080 declarations became public. A folder shows a part, but does not hide its inside, and the folders of one package may use each other. What is held is the order of modules and of top-level packages. A `module-info` for each module would hide the rest, at the price of opening every record to Jackson; it was not tried.

## Choices

| Question | Chosen | Why |
| --- | --- | --- |
| Is `dispatch` part of the scheduler? | No, of `allot-peer` | It joins the scheduler to shards. Six of its classes import `shard`, and the scheduler's module should build without one. |
| Does the archive drop `allot sim` and `allot bench`? | No | Users of 0.4.0 have them. They are in a second jar, which `bin/allot` adds to the class path only to run or list them. |
| How does the bench skew a peer's clock? | A main class of its own | No command leads to it, and a peer's class path does not hold it. |
| One class for `Holder` and `Partition`? | Two: `LanePart` and `ScheduledPart` | One is the shard's stored state and the other the scheduler's. Joining them would bring shards into the scheduler. |
| Lane, shard, epoch and term as types? | Not done | It is no small step: about 440 declarations in 157 files, among them array indices, map keys and components of stored records. Even the smallest, the term, is in 21 files of the write path, which was being rebuilt. Its cost in speed was not measured. |

## The two HTTP clients stay

`allot-client` blocks, gives each request a thread, and moves on to another peer. The load generator's client is asynchronous, and must time the one peer that it was told to call. Both were given 30,000 single submissions, 64 at a time, on a local pool of three, in alternate rounds on a busy 32-core EPYC.

| CPU in the client for one call | Round 2 | Round 3 | Round 4 |
| --- | --- | --- | --- |
| The load generator's, on Netty | 68 µs | 41 µs | 48 µs |
| `allot-client` | 320 µs | 265 µs | 303 µs |

The first round only warmed the JVM. A load generator on `allot-client` would take about six times the CPU from the pool that it measures. The other way round, every user of the library would get Netty.

We later tried the JDK's `HttpClient`, which could serve both, as it has an asynchronous side. In the same test it took 154, 112 and 104 µs, against 275, 283 and 299 for `allot-client`. That is still over twice the load generator's cost, and `HttpClient` had earlier doubled the start-up time of every command. `allot-client` now also sends tasks to [their owners](calling-the-owner.md), which a load generator that times one peer must not do. So both stay.

## Dead code

A scan of the class files for methods that nothing calls found four, apart from constructors that only Jackson uses. The guess that much was dead was wrong: Error Prone already fails the build on unused private code.

A search for repeated runs of six or more lines found, in the product, only the argument lists of records that copy themselves with one component changed.
