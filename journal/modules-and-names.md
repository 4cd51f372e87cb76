# Modules, circles, names, and the time of `verify`

A review of 0.6.0 found private words where the field has its own, five circles of imports, and a module with a fifth of the code. `./mvnw verify` took 36 minutes on two cores.

## Modules

`allot-peer` had 33,000 lines. Its packages already depended one way, so the split moved folders and changed no line of Java.

| Module | Lines |
| --- | --- |
| `allot-shard` | 16,100 |
| `allot-dispatch` | 4,300 |
| `allot-gateway` | 11,100 |
| `allot-peer` | 1,900 |

**Jobs do not stand alone.** This follows from the graph of classes; no such module was built. Their two packages lie in the middle of a shard. Queues and stored rows hold job ids, gates and limits, so they need the jobs' records. Jobs need claims and results, since they cancel and count in the same batch. Expiry and `Shard` need jobs. A module of jobs would therefore cut the shard in three, around one mutable state.

## Circles

`LayersTest` compared only the top packages, and passed. One level down there were five circles, in `shard`, `exec`, `membership`, `replication` and `gateway`. Each took in nearly all the packages of its module. The main cause was the same: the root package held both what every part needs and the class that joins the parts.

There were two ways out. One package for each module would have hidden the most, but `shard` would have had over 130 classes in one folder. The other was to put the packages in order. Circles of *classes* across packages proved to be few and small: none in `membership` or `gateway`, and 15 classes in the largest, around `Cell`. So moves did nearly all of it. The rest took three constants and two static methods in new homes, one callback, and two small interfaces for `Repair`.

The price is that about 220 members became public. `LayersTest` now forbids every circle of packages.

One mistake reached the main branch for ten minutes. `FormatTest` finds stored records by names in strings, so it compiled after the moves, and failed.

## Names

Records are stored by position, and only members of sealed families carry a name, so these changed no byte.

| Was | Is |
| --- | --- |
| `Charter` | `PoolConfig` |
| `Wishes` | `DesiredState` |
| A batch's footprint | Its undo record |
| A replica that is a follower | A secondary. The public `--followers` already means dependent jobs. |
| `OutputFollower`, `StopFollower`, `FeedFollower` | `OutputTailer`, `StopReconciler`, `FeedSubscriber` |
| `PermitIssuer`, `PermitReport` | `JobPermitIssuer`, `JobPermitReport`. Plain permits are the ledger's. |
| pinned, firm | never slowed, guaranteed |
| `maySlow` | `slowable`, or `maySlowOthers`. It had meant both. |
| `Wards`, `Jury`, `Hearsay`, `Lull` | `WatchedWorkers`, `SentinelQuorum`, `GossipSummary`, `IdleWatch` |

`suspend` stays, as users write it. Some private words remain, such as `Treasury`, `Rations` and `Petition`.

## Types

`Claim.State` is worked out from the three stored components, as released disks hold those. `Outcome.Cause` is a new component, and replaces the comparisons of a reason's text between a worker and its shard. Stored attempts and results still have only the text. So `Retries`, `OutputReader`, `ChainRerunner`, `Task` and `SlurmState` still read it.

## Duplicates

A search for runs of six lines mostly found lists of options and fields, which is all that it found in `TaskOptions`. `FlatRequest` and `FlatResult` repeat today's records on purpose: they describe released formats, and must not follow changes. The withers of `Member`, `Lanes.Node` and `PoolConfig` were real duplicates, and now share a call.

Reading them showed a bug. `Lanes.Node.settings` lacked the file quota, so a change of it never reached the audit log.

## No change of behaviour

A seed's fingerprint covers the time, ends and kind of every message. Fault seeds 1 to 30 gave the same fingerprints before and after the moves and renames, and before and after the new types. That says nothing of `allot-exec`, which only its own tests cover.

## The time of `verify`

All runs were on two cores that compilers of other work shared, on a host with a load of 100 to 600.

| Run | Result |
| --- | --- |
| As it was, two modules at a time | Stopped after 23 minutes, before the tests of `allot-node` and `allot-cli`. Two tests of `allot-exec` had failed. |
| One module at a time, and 62 more tests tagged `sweep` | Stopped after 19 minutes, before the simulator's tests. None had failed. |
| 126 tagged in all, of about 1,880 | In the twentieth of 22 modules, the simulator, after 12 minutes. One test of `allot-exec` failed, which shares ranges of pids with every peer on the host. |

It seemed wise to overlap modules that wait with modules that compute. But tasks run at the lowest priority, and the simulator starved them: the tests of `allot-exec` took over 1,240 s beside it, 339 s in turn, and 198 s on 32 cores. So Maven now takes one thread for each two cores.

The first tags were too few, since compiling with the static checks takes about four minutes by itself. The limit is now about three seconds a test. The cost is that `verify` leaves out `CrashTest`, and runs little of the fault swarm besides the seeds that once failed. `.ci/run` runs every tag.
