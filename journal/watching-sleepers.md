# Watching tasks that sleep

**Problem.** In [the run with 4,000 workers](where-the-time-goes.md), a machine with 256 sleeping commands and five starts a second used 1.8 of its four cores. Its workers' profiles put 58% of that in the tasks' own threads. Each woke ten times a second to read `memory.stat` and two more files, with cold caches.

| Option | Verdict |
| --- | --- |
| Look less often at a task whose memory is steady | Reasoned only. The worker lends a task's unused memory by its last look. A look that is a second old can miss a task's whole growth, where one of 100 ms misses 400 MB at most. |
| An event at a threshold of memory | Only cgroup v1 has it, and it counts the page cache. |
| Skip the look if the task has used no CPU | Reasoned only. It leaves the waking, which was a third of the cost. |
| **One thread reads the CPU counters of all sleepers** | Chosen. A task that uses no CPU cannot grow or fork, so every bound stays as it was. Its own thread wakes once a second, or within 100 ms of its stirring. |

With 64 sleeping commands on a busy host, the peer's CPU for each task and second fell from 2.8 to 2.9 ms to 0.70 to 0.84 ms, in three spans of 3 s each. A task that computes costs what it did, which is about 0.3% of its core. So this helps tasks that wait, and crowded test machines most of all.

A peer tells that it stood still by how late a task's thread wakes. A thread that means to sleep for a second would miss a shorter stall, so the last time that the task was seen asleep stands in for its own last look.
