# What the next testers saw

After [the first mends](testing-after-0.7.md), three new model testers looked for bugs in 35e6108f, on real, unchanged peers. Their finds are in [bugs](bugs/README.md). This entry keeps what held, and their leads. A trial ran once unless it says otherwise. Later mends may have closed some leads.

| Part | Ids | Finds |
| --- | --- | --- |
| The core, by clients' records | `pool-*` | 5 |
| The operator's tools | `admin-*` | 8, of which 4 were new since 0.7.0 |
| Clients and connectors | `fronts-*` | 13, of which 3 were new since 0.7.0 |

## The core

In four storms, no accepted task was lost, and none had two results. Keys, feeds, caps, holds, followers, charges, the ledger, revocations and time limits held.

| Storm | Faults | Calls | Tasks |
| --- | --- | --- | --- |
| Zones and workers, with power cuts and a wipe | 14 | 10,584 | 3,334 |
| Hung and slow disks, with changes of lanes and evictions | 13 | 21,027 | 8,756 |
| Disk errors, long pauses and minorities, with a retention of 40 s | 11 | 5,926 | 1,436 |
| Zones and hung disks, with holds and reruns | 13 | 7,512 | 2,567 |

The third broke a rule of the checker twice, by reruns after an I/O error, which the promises allow. Signals were judged only in that one. One checker caught 20 of 20 planted errors, and the other got none planted. Of 1,919 confirmed calls that were replayed late, only those of pool-1 and pool-2 changed a job. No task started after its lane's pause, in 90 rounds.

Shares were measured among seven lanes of sleeps, over less than the promised ten minutes:

| Failure | Peers | Window | Worst lane |
| --- | --- | --- | --- |
| Two crashes and a pause of 55 s | 20 | 200 s | 2.5% |
| 25 leave and 25 join in a minute | 18 | 200 s | 3.8% |
| All links delayed by 25 ms | 12 | 90 s | 0.3% |
| All links delayed by 150 ms | 12 | 90 s | 3.9% |

**Leads.**

- Demand that is 2 s stale was not judged, as gossip cannot be delayed alone. With all links delayed by 0.15, 0.5 and 1 s, a lane of short tasks was 11, 46 and 61% short, beside a storm on the same cores.
- A repeated release added a second audit entry, five times.
- With two hung disks of five, the first submission got 503. A peer with a hung disk gave no output for 4 s, and later logged that no member answers. A stopping one logged a `NullPointerException`.
- Memory limits of 1,200 MiB ran together on a worker of 1,024.
- By reading, `Execution.atMostOnce` is also true of a plain task that was granted from an empty purse, and a late rerun with followers checks only the first job's revision.
- A split that outlasts a shard's allowance, wrong clocks, restores and scale were not tried.

## The operator's tools

- 703 pipelines were right through a roll from 0.7.0, back, forward and its finish. The check for double runs was faulty in that run.
- 289 were right in a pool of both releases under kills, drains and stops, and 156 through a wiped zone and a new key. The ledger balanced each time.
- About 200 jobs of 26 shapes kept their states from 0.7.0 and back, and 72 from 0.6.0.
- Revoked tokens got only 503 or 401 at paused, cut-off and restarted peers.
- All 386 takers of files were right beside a stand-in for S3 with 597 faults.

**Leads.**

- Seen once each: a gateway's plain 404 failed a pull with no retry, and a job could not be mended after a restore that had its rerun's tasks and not its record.
- By reading, waiting at-most-once tasks run again in copies that come back by `allot folder refound`.
- On crowded cores, restarted peers often went on probation, so a roll of four took up to 217 s.
- Bad sectors, full disks, registry logins, MinIO, `forget` and `allot keys` were not tried.

## Clients and connectors

- In 180 random pipelines that were mended by reruns, nothing ran early or twice.
- Through proxies that lost or delayed messages, 1,897 Python calls were right, and none of 476 cancelled ones ran twice. So were 87 calls of `srun`, 25 races of singletons and 28 pipelines.

**Leads.**

- An `--after-each` item that was cancelled as absent stays failed, and unnamed, when its first job is extended and rerun with followers.
- `job rerun --after X` drops a task's `--after-each`.
- An `--after-each` follower that also waits for a long job is cancelled if its items expire meanwhile.
- `afternotok` on a skipped handler is cancelled, though `sacct` shows that handler as cancelled.
- `srun yes | head -1` can print the step's script, and `srun -n2 -l` joins a last line that has no newline to another rank's.
- A Python call lacks a logger's level that the script set, and splits a file that was opened with `newline=""` differently at a lone CR.
- Peers were not killed under these clients. The Java client's own calls, HTTPS, named accounts, Dask and Parsl were not tried.

## Attempts to break the new mends

Four more model testers each took some of the mends. Those of shares got only a few short runs, and nobody tried those that answered these finds. Nobody checked a record of clients' calls against the promises after the last mend.

| Mends of | Ids | Finds | What held |
| --- | --- | --- | --- |
| Jobs, backups and recoveries | `recheck-jobs-*` | 4 | 72 random pipelines through reruns, four backups under faults, seven shapes of clean-up, and a roll that halted after one peer of seven |
| Tasks' ends, Slurm and `make` | `recheck-runs-*` | 4 | Tasks ended within 0.4 s of their peer. None of 417 submissions that a cut-off peer refused ran. `sbatch --wait` outlasted an outage of 75 s. |
| Files and images | `recheck-store-11` to `recheck-store-19` | 9 | Sending and fetching across the upgrade by both releases, seven verdicts on signature rules, and 16 tasks through a small cache |
| Python, `make` and usage | `recheck-calls-*` | 8 | scikit-learn under joblib, 14 of 15 endings of a line of `make`, and the status through three deaths |

**Leads on jobs.**

- `allot stops` says that a peer which starts no command has yet to stay up for a minute, after 105 s.
- A late hold gets 412 if the job was sent a task within 2 s of the read, where the manual says over 2 s.
- By reading, `ReplicaSet.bestAway` ignores a best disk that has no seat in a view that a recovery rolled back.

**Leads on tasks.**

- Ranks that set `OMPI_MCA_pml` themselves still run as lone copies of MPI.
- `sbatch --wait` says nothing during an outage.
- By reading, nothing kills a task's children under Landlock if the JDK is on the hung disk, or an upgrade has deleted it.

**Leads on files.**

- A job with padded items that spans the upgrade's finish gets folders such as `2` and `03`.
- Five takers once had their second attempts at once, with no pause of 15 s.
- By reading, `Sweeper.removeDead` deletes a lane's files while a backup's hold on them is still due.

**Leads on shares.**

- Device tasks of a lower priority had not started after 643 s, though the manual lets them go first after ten minutes. By reading, `FairOrder.urgentOf` returns before that test while the lane's other tasks fill its due.
- Once, 40 s after an outage, the status gave equal lanes dues of 3 and 17, while each ran 10.

## Seen while mending

- `test_a_dead_peer_loses_no_running_call_and_no_large_outcome` timed out once on crowded cores, and then passed 28 times. It was not traced. Its own stuck calls could have filled every slot that survives, so it now cancels them.
- `sacct` once said that a peer held too many of its token's replies, while most peers were paused (N28). By reading, a client that is still connected gets that only if it is true. Nobody has seen it again.
