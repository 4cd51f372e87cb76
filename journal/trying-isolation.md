# Trying the mends of isolation

A model that had written none of the mends read them, and tried them on real peers. The machine had Linux 7.3 and cgroup v1, and was heavily loaded. Tries on cgroup v2 ran on an emulated Linux 6.12.

## Which peers start

We started one peer on each layout. 0.6.0 started on all of them.

| the key or `--hide` path | after the first mend | now |
| --- | --- | --- |
| Root's, mode 600, as the unit has it | starts | starts |
| Mode 640, in a folder with 755 | starts | starts |
| Mode 640, in a folder with 750 or 710 | refused | starts |
| A person's key with mode 600, and the peer under `sudo` | refused | starts |
| Certbot's links | starts | starts |
| A Kubernetes secret | starts, and leaks | starts |
| The same with `fsGroup` | refused | starts if it is mounted read-only |
| That, or a missing path, under Landlock | refused | starts |
| A missing path, with namespaces | refused | refused |
| A file in an ordinary user's home | refused | refused |

**Needless refusals.** The rule asked whether any account but root could open the file. But a root peer with no `--task-user` and no `--allow-account` gives tasks only their lanes' identities, so the rule now asks about the accounts that this peer gives. With a named account any group counts, as the account may join it later. The rule was also applied under Landlock, which has no covers to lose. The last two rows are real leaks, and their messages name the remedy.

**A leak that the rule let through.** Kubernetes puts each version of a secret in a new folder, and links to it from a folder with mode 1777 that it mounts read-only. The rule saw that the version's folder had a shield, and never looked at the links. On a pool of three, a task that read in a loop got the first new version. Refusing that layout would have stopped the very peers that shields were kept for. So a folder that is read-only by its mount now gets a shield, and a link in a folder without one is refused. We built the layout by hand, and had no Kubernetes.

## A second pool of an ordinary user

With namespaces it started beside running tasks. Under Landlock, `allot up` beside running tasks was refused after 3 s, with its remedy. It worked once those tasks had ended, though the first pool was still busy with later ones.

**The run that had printed nothing for 130 s** had nothing to do with Landlock, and 0.6.0 does the same. The pool's folder had been deleted while its peers ran. They opened their stores again by path, in the new pool's folders, and held RocksDB's lock there. So the new peers never became ready. A peer now stops with status 74 once its lock file is gone or is another file (`FolderWatch`). It looks five times a second.

That alone passed its test and failed on real peers: a new peer found the old pool's shards in its store, and `allot up` waited as before. We take it that an old peer had made the store again before it stopped. A store's folder is now made without its parents, and `allot up` then worked after three deletions of three. A peer that is paused through all of this could still write there briefly.

## Whose fork was refused

On cgroup v2 since Linux 6.11, a task ran again free if some fork had been refused lately and its last words spoke of one. On the emulated machine, a task that never forked printed "Cannot fork" and ended with 3, and was reported as evicted with 137.

| means | verdict |
| --- | --- |
| `pids.events` and `pids.events.local` | Both stay 0 in the group that forked. |
| `pids.peak` | It rises for a refused fork, just as for one that succeeds. |
| Run every task again that fails soon after a refusal | Only reasoned about. Beside a lasting crowd, `exit 3` would end as 137 after twenty runs. |
| **The kernel's log** | Built, as `RefusedForks`. It names each group at its first refusal, before the fork returns. |

A cell serves no task after a refusal, so the first is enough. The task is now killed and evicted whatever it prints, as under v1. A peer that may not read `/dev/kmsg` leaves the task its own exit code, as 0.6.0 did.

## Many files in a tmpfs

Sixty tasks left 1,000 files each, on three peers. After a restart, 600 launches of `/bin/true` in that lane took 34 and 41 s, and in another lane 4.5 and 7.5 s. Each launch looked at up to 16,000 files. It now looks at the eight largest of each task, and at the rest once a second or when one of those has changed. On far busier cores, the lane then took 20 s, and the other 21 and 12 s. A time-out of ours cut one more run short. In `EarlierFilesTest`, the old way cost 1.7 ms of CPU for each task's files.

## The cost of a launch

`LaunchBenchmark` ran `/bin/true` four at a time, on three shared cores, with 0.6.0 and the mends in turn.

| | 0.6.0 | with the mends |
| --- | --- | --- |
| The peer's CPU for each launch, in ms | 1.38, 1.00, 1.28 | 1.45, 1.12, 0.88 |
| Launches a second | 248, 706, 677 | 605, 907, 755 |

No cost shows, but this noise would hide one of a third. We did not measure a peer with many slots, where the locks of `Exposure` make a longer list.

## A stall behind a full pipe

Three peers were stopped for 8 s. Each task had a time limit of 6 s.

| the task | result | lived |
| --- | --- | --- |
| Sleeps for 9 s | over its limit | 8.2 s |
| Sleeps for 9 s beside a process that prints 1 MiB | succeeds | 9.1 s |
| Computes for ever beside that process | over its limit | 14.1 s |
| Spins until that process has finished | succeeds, with 7.3 s of CPU | 8.4 s |

So a task does gain time, by the length of the stall and no more. It cannot cause the stall. The last two rows look alike to the kernel: one process waits at a pipe, and another uses a whole core. But the last task needs only a moment when its peer runs, and MPI's ranks wait in just that way. Any rule that counts CPU time would fail it for its peer's fault. So while the pipe blocks, the present rule is the right one.

The pipe need not block, though, as the cell could spill it to a file. That was not built, so this is a known bug and no limit of the kernel. Its expected failure is back in `StoppedPeerTest`, beside a test of the bound.

## The tests that had been replaced

| case | verdict |
| --- | --- |
| A secret that is replaced | The refusal is as strict, but missed links; see above. |
| Memory taken in one call, under v1 | Weaker, and right. Three means were tried, and the new test holds the bound: no other task dies. |
| Steps after a refused fork | Weaker, and right. Only seccomp could stop them, at the price of every fork waiting for the peer. The new test holds that the task fails. |
| Pids beyond a task's range | A limit, by its try. Its bound had no test, and now has `theFirstHundredPidsOfATaskAreItsOwn`. |
| Bursts and the time limit | A limit, by its tries. Its bound is tested, but on a model of the glances. |
| The full pipe | No limit of the kernel; see above. |

## Not tried

The black box has still not run on pure cgroup v2. The emulated image lacks Python, `ip` and `nft`.
