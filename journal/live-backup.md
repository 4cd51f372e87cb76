# Backing up a running pool

## The problem

The only backup was a copy of every stopped peer's folder. Losing 6 of 20 peers with their disks had cost 101 of 6,400 accepted tasks, with nothing to restore them from.

## A snapshot of one shard

A shard's journal, queues and results must agree, so a plain scan of a busy shard is of no use. Only the last of these options was built.

| Option | Why not |
| --- | --- |
| A RocksDB checkpoint | It holds all of a peer's shards, so each is saved several times, and it restores only onto the same layout. The simulator could not run it. |
| A RocksDB snapshot | Writes wait in memory before RocksDB has them, and the database is swapped when a disk fills. The simulator would need a second implementation. It was [chosen later](bugs/backup-of-a-busy-shard-failed.md) all the same. |
| A scan followed by the batches since | It holds no memory, but never ends if the shard writes faster than the client reads. |
| A scan with the old values of rows that change | Chosen at first. Each write already carries its old value, for replication's undo records. |

Without the old values, one of the two seeds of the restore story fails. A snapshot dies with its owner, and the client begins that shard again. The file is a ZIP archive, as both clients' libraries can stream one, its directory comes last and so shows a cut, and a try that was given up is just an entry that the manifest does not name.

## Restoring

Writing data folders offline would have needed the placement in advance, and a second mechanism for one shard. Pages go through the replicated log instead, so a restore survives faults and resumes. A new pool and a refill then differ only in how they begin.

**The ledger.** Keeping all counters and taking their maximum can leave a shard with gifts that it has yet to be paid for. Dropping them all loses each lane's spending, on which usage rests. So a shard keeps its inner counters and takes its border from the pool. With the write-off disabled, both seeds of the refill story fail. A refill raises `spent` by what the shard held: in one real run, four shards put 2,752 slot-seconds under `(removed)`. A separate account would read better, but every client checks `minted = spent + held`.

**Jobs.** The first guess was that the rules for a forced recovery would do. They do not, and each of these stories fails without `RestoreChecks`:

- A record that was saved before its job grew still says that it succeeded, though the backup has only some of the new tasks.
- A record that was saved after its tasks counts successes that are about to run again, and releases followers early.
- A job that was sent to two lanes can come back in one. This was found by reading, after the first version had landed.

A cut across all shards at one instant would avoid all three, but a change of owner breaks it, and a refill needs the general case anyway. One case is left: both lanes knew of each other already, and only one has a later extension.

**Tasks that run at most once** may have run since the backup, so they end as lost when they would start. That needs no scan of the backlog.

## Speed

Three peers and the client shared two cores, on a machine whose load was near 100. A million waiting commands are 195 MB of pages, and 32 MB in the file.

| Run of `large-backup` | Backups | Restore | Start wait without: p50, p99, most | During |
| --- | --- | --- | --- | --- |
| First | 20.6, 15.9, 18.1 s | 21.9 s | 14, 69, 125 ms | 20, 72, 120 ms |
| With the JDK's base64 | 15.3, 14.6, 13.7 s | 19.7 s | 11, 27, 60 ms | 19, 73, 99 ms |

Submitting those tasks took 86 and 97 s. With no other client a warm backup took 10.5 s, and about as much CPU: 4.8 s in the client, 3.5 s on the three protocol threads, 1.4 s for scanning and 1.6 s for HTTP. `gzip -1` needs 1.7 s for the same bytes, so this is six times its limit.

- Decoding base64 with the JDK in place of Jackson took the client from 5.3 to 4.3 s of user time.
- Packing a page's rows by hand was meant to relieve the protocol threads. They took 3.5 s with it and without, so it was removed again (commit e6c2d3ba). A profile of one peer found few Java samples there. The cost may be in carrying pages between peers, which reading from each owner directly would save. That is untried.

## Checked

The restore story passed seeds 1 to 30, and the refill story seeds 1 to 3 and 9 to 24, while owners were killed, paused and cut off. The restored pool's every batch is judged by the swarm's `CommitCheck`, which at once found that a shard opened before it had taken in its new mint. That checker cannot follow a shard back in time, so a refill is judged by audits of the ledger.

## Snapshots and restores in detail

These details held when the manual was shortened for 0.9.0.

A snapshot is dropped when the owner changes, after two idle minutes, when the store is opened again after a full disk, or when a shard has more than four.

A worker may still have runs whose claims the shard has forgotten. The owner answers their progress with an order to stop, and a worker that is given the same task again first kills the old run. A shard's last finished restore stays in the configuration behind a pending one, so a refill that is given up changes nothing.

The view that forces a shard also lists it as restored, under the pool's own id, and the first view after a refound lists them all. Until a refounded folder has been admitted, its view file keeps the earlier pool's id, which is how a proposer knows.
