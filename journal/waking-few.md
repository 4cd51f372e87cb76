# Waking few tasks' threads at a start

**Problem.** On a full worker a start takes a little speed from every borrower. Each one's thread was woken to rewrite its cgroups, while the new task waited for a core. The median wait grew from 5.2 ms at 16 slots to 9.4 at 128.

| Option | Verdict |
| --- | --- |
| Wake all, as 0.8.0 does | The cost grows with the machine. |
| Count the slots lost, and wake one thread for each | A prototype cut the median at 64 slots from 6.1–6.7 ms to 4.6–5.0. With four computing tasks for each core its p99 was worse, 400 to 530 ms against 260 to 450, as the others still came first. It also wakes nobody for a second start, since all speeds are under 1 by then. |
| **Count the cores** (`RightOfWay`) | Wake runs that still come first in the kernel, until those fit in the slots given. A run that slept at its last look holds no core, and is skipped. With more slots in use than cores, all that compute are woken, as before. |

The others follow at their next look. That is within 0.1 s for most tasks that compute, and within 1 s for any.

## Measured

One new worker was full of `sleep 600`, and another lane ran 120 commands on it, one at a time. Three stable peers of 0.8.0 and the client shared its four cores, and so did other programs: the machine's load was about 100 on 32 cores. The builds took turns, three times. The new one also has [the new compiler flags](compilers-on-workers.md), so only the counts of wake-ups show this change alone.

| Slots | Build | Wake-ups of tasks' threads for each start | Their CPU, ms | Median wait, ms | p99 |
| --- | --- | --- | --- | --- | --- |
| 16 | 0.8.0 | 32, 27, 29 | 9.4, 4.5, 7.1 | 18.9, 8.0, 11.0 | 156, 15, 28 |
| 16 | New | 12, 11, 12 | 5.5, 4.4, 5.1 | 13.0, 9.0, 11.3 | 36, 39, 25 |
| 128 | 0.8.0 | 192, 199, 204 | 30, 34, 37 | 13.8, 15.3, 17.4 | 25, 32, 32 |
| 128 | New | 48, 51, 58 | 12, 13, 18 | 8.4, 9.2, 11.5 | 16, 19, 32 |

The median is now the same at both sizes, within the noise. We take the wake-ups that remain to be the tasks' periodic looks, which are frequent while a task is young.

An earlier try had four full peers on those cores, with tasks that came and went. Its medians ran from 16 to 146 ms with the other programs' load. The new build was the slower in all three pairs at 128 slots, and the quicker in two of three at 16. We could not repeat it on quiet cores.

**Not measured:** tasks that compute, and a large machine with a core for each slot. `RightOfWayTest` only checks who is woken there.
