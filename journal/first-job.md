# The first job, through a peer that has served nobody

**Problem.** A silent team's job of 64 waited 96 to 180 ms on 80 machines in 0.4.0, where a trickle waited 34. On 20 machines of 4 cores, `blackbox/starts` timed the last start of three jobs of 32:
69, 91 and 67 ms with 0.4.0, and 140, 110 and 113 with `c03224a8`. Nearly all of that came before the acknowledgement.

**Method.** Five peers with HTTPS ran on one machine of 32 cores, which other work kept at a load of 20 to 120. Waits mean little there, so we compared the CPU time of each thread (`/proc/PID/task/*/schedstat`) from sending a job of 64 commands until its reply.
The *first job* found every peer cold. After 150 single tasks had warmed the owners, another went through a *cold gateway*. Profiles are from async-profiler.

## The cause

We had suspected cold links, TLS handshakes and allowance that must be fetched. **The profile showed none of them.** Links to owners stand open, and a shard keeps allowance in hand.

About 60% of a cold owner's time went into the first use of each type of record. Jackson inspected the class, and then the JDK generated a chain of method-handle classes for its accessors and constructor, and more at the 128th call. The ahead-of-time cache holds neither.
The training had also never used a team's token, so those classes came from the jars.

## Options

Three runs of each, in turn. Times are ms of CPU, and an owner's is that of the busiest peer that was not the gateway.

| | first job: an owner | cold gateway: HTTP thread | its protocol thread |
| --- | --- | --- | --- |
| `c03224a8` | 152, 102, 125 | 24, 31, 30 | 35, 33, 29 |
| Generated accessors (`4459b1ea`), and the new training | 91, 69, 88 | 43, 37, 39 | 31, 26, 26 |
| **And codecs built at the start, and a dry run of HTTP** (`37bbedd5`) | 48, 44, 37 | 13, 12, 11 | 16, 12, 14 |
| After 60 more jobs, in one other run of `c03224a8` | 4 to 7 | 2 | 5 to 7 |

On a quiet machine of 32 cores, `blackbox/starts --sleep --job 64` then ran on 16 peers of 20 slots, three times each and in turn. Times are in ms.

| | `ed3161bf` | `37bbedd5` |
| --- | --- | --- |
| The acknowledgement, in nine jobs | 64 to 88 | 30 to 54 |
| The last start of the team's first job | 160, 111, 136 | 110, 114, 120 |
| The last start of its second and third | 78 to 101 | 48 to 66 |

The first job's launches took 36 to 67 ms at the median, probably as all 64 need new cells from one kernel.

In the first table, the second row's HTTP thread is slower than the first's. We believe that the old codec had warmed the method handles that JSON still uses, but did not check. The dry run hides it.

Warm code costs the same as before: a `TaskRequest` took 159 to 212 ns to encode and 322 to 411 to decode, against 143 to 213 and 325 to 457. We saw no change in a peer's CPU or memory in its first 20 s beyond the noise of about 20 MB.
An accessor is defined in its record's nest, so records must be on the codec's own class path.

**Wrong guess: that the cache's compiled methods only wait for their classes.** The JVM replays a trained compilation once the classes that it uses are initialised, so we initialised at the start what training had listed. It was never committed.

| initialised at the start; one run each | first job: an owner | cold gateway: both threads |
| --- | --- | --- |
| Nothing | 34 | 22 to 24 |
| The protocol's classes | 37 | 23 to 30 |
| Nearly all of the 5,000 | 42 | 22 to 25 |

## Not built

- **A rehearsal of the whole protocol in every peer**, on the simulator's world. It is the only way that we see to warm an owner, whose first job still costs some 35 ms too much in interpreted code. But a peer would then depend on the test kit, and its hot calls would see a second kind of loop, network and store.
- **Real tasks in a hidden lane** would do the same, but would reach the ledger, the results and every listing.
