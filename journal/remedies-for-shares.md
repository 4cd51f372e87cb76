# Remedies for missed shares

A model tester proposed a remedy for each of the oldest misses of shares. We tried each in the simulator. Those that lost are commits whose subjects are given here, and the next commit takes each back.

| Miss | Remedy | Result |
| --- | --- | --- |
| A cleared peer goes back to borrowers. | Keep it reserved. | [Kept](bugs/a-cleared-peer-went-back-to-borrowers.md) |
| A cap is held for a wide task. | Lend it to brief tasks. | [Kept](bugs/backfill-starved-a-wide-task.md) |
| An all-preemptible pool leaves a team short. | None was proposed. | [Traced and mended](bugs/preemptible-lanes-evicted-themselves.md) |
| One small task keeps half a GPU peer idle. | "Try letting a wide GPU task stop a small borrower" | The GPU lane got 21.6 slots of its 21, but the small lane 0.6 of its 3. A task that is never slowed leaves no floor, so the error only moves. |
| GPU tasks strand a task. | "Try keeping a peer's last slot from long GPU tasks" | The stranded task's story passed. But in another the GPU lane was 12.5% short for good, with its GPUs idle. |
| Slowed tasks finish late. | "Try favouring the oldest tasks of a lane that holds twice its due" | Share seed 44 passed, 810152 went from 60 to 29% short, and 608 stayed at over 40%. A team with a head start finished no more. The p99 of slowdowns rose from 7.5 to 9.5, which is [what a timeout feels](slowing.md#even-slowing-against-oldest-first). |
| A task waits for a GPU in `spot-gpu-deep.json`. | "Try keeping a one-GPU peer for a lane within its share" | On six seeds the longest waits were 0.1 to 105 s, against 0.9 to 24 s without it. The lane of 4-GPU tasks got under half its due on two more of them. |

On seed 11 of that workload, the lane of 8-GPU tasks gets almost nothing for 17 minutes, as the peers that drain for it keep one task of hours each. That seed failed before these changes too, with the lane 58% short. We did not trace why it gave up the peer that it had.
