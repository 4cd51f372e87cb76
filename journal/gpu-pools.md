# GPU pools: devices run out long before slots

## The problem

A model tester ran a workload shaped like Alibaba's public `cluster-trace-v2026-spot-gpu` on 0.8.0. One-GPU tasks within their share waited 103 s at p99, up to 15% of the one-GPU machines idled, and a lane of 8-GPU tasks sometimes got nothing. The central twin had none of these faults.

We wrote `workloads/real-pools/spot-gpu.json` from that trace's medians and spreads. It has 29 machines of one GPU and 9 of eight, with 128 or 192 slots each, and seven lanes. `spot-gpu-deep.json` differs only in having longer backlogs. The two failed in different ways.

## Two causes

**A sure share counted slots alone.** A lane with 150 waiting tasks of 8 slots asked for 1,200 of 5,600 slots, which was within its share of them. So it was modest, went before every other bid, and held 85 of the 101 GPUs, where it was due 35. A shape's sure share now counts only the slots that its devices let it fill. Whether a plain task of the same lane may be slowed still goes by slots.

**A debtor was barred from every peer.** Lanes of one-GPU tasks borrowed while an 8-GPU task waited for a machine, and so ran into debt. They then left one-GPU machines idle, which their creditor cannot use. A debt now notes the shapes that waited while it arose, and bars its lane only from the peers that those fit. A new decider hears only the sum, and takes it for a debt to plain tasks.

## Numbers

These are seeds 11 to 16, simulated for 30 minutes each, on which nothing was tuned. Waits are of the 550 or so one-GPU tasks that came within their lane's sure share. "Before" is the scheduler just ahead of these two changes, and "after" also has the changes for urgent starts.

| | Twin | Before | After |
| --- | --- | --- | --- |
| **Short backlogs:** p99 wait | 63 s | 488 s | 22 s |
| One-GPU machines idle | 0 | 0 | 0 |
| GPUs of the 8-GPU lane in its worst ten minutes, of about 16 due | 16 | 0 on five seeds | 16 |
| **Long backlogs:** p99 wait | 63 s | 18 s | **52 s** |
| One-GPU machines idle | 0 | 1.5 to 8% | 0 |
| GPUs of the 8-GPU lane | 16 | 0 to 16 | 16 |

On other seeds, the first change alone left 1.3 to 3.3% of the one-GPU machines idle, and the second took that to 0.

**The second change has a price.** The idle machines had been a reserve for the small lanes, so with long backlogs their p99 wait rose from 18 to 52 s, and misses the target of 30 s. About one task ends in ten seconds in this pool, so a wait of 45 s is what chance gives one task in a hundred, unless something idles or is evicted. We chose to keep the machines busy, as no lane may be held back unless another gains by it. In the longest waits, the GPUs that did come free were on machines that had been gathering for an 8-GPU task for over a minute. To hand those out would starve that lane again, and we did not try it.

## What stays

1 to 6% of the GPUs of the large machines idle, against the twin's 0.2 to 2.3%. The judge still finds some lane over 5% off in most runs, as it does for the twin, since tasks of up to four hours come whole.

## A wrong guess

Every wait first seemed to take 9 s, which we put down to the grace of evicted tasks. The same wait appeared with no preemptible task. Our script had not subtracted the time at which the load began.

## What a task can open

These details held when the manual was shortened for 0.9.0.

A peer that was started with `--device gpu=0,1,2,3` has four GPUs, and `allot peers` shows them. A task with `--device gpu=2` gets two that no other task has, and finds them in `CUDA_VISIBLE_DEVICES`. Other kinds work alike: `fpga` is named in `ALLOT_DEVICES_FPGA`. On such a peer, a task that asks for no GPU has an empty `CUDA_VISIBLE_DEVICES`, and cannot open `/dev/nvidia0` and the like. A peer gives out no GPU until a task can open their device files, and the status says so. It skips that check if its tasks may run as several accounts.

A root peer with cgroup v2 also keeps a task from the NVIDIA GPUs that it was not given. CUDA then counts the task's own from 0, as under Slurm, so use `ALLOT_DEVICES_GPU` to tell tasks apart. On a host with GPUs of several models, this needs their UUIDs in `--device`, as `nvidia-smi -L` shows them. allot does not fence MIG instances or other makers' devices.
