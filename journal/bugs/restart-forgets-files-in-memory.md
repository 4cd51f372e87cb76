# A restart forgot the files that lanes left in memory (K10)

The models that built 0.5.0 knew of it; see [the memory ceiling](../memory-ceiling.md).

**How it showed.** A task with a limit of 200 MiB leaves 180 MiB in a tmpfs. Its lane's next task cannot take 40 MiB more, unless the peer has restarted meanwhile. So each restart lets a lane leave as much again.

**Cause.** `Leftovers` knew dead cgroups and their lanes only in memory.

**A fix that we undid.** The peer noted each lane's bytes in a file. After a restart the lane counted that much, for as long as its identity owned as much in the host's tmpfs mounts, in files born before the start. A model tester of the fixes found that the search slowed the lane's launches sevenfold (recheck-cells-3), which we mended. It then found that a file which is written over counts twice, by its birth and in the new cgroup, so that a task within its limit was killed (recheck-cells-6). That is worse than the bug. Going by the time of change would still count it twice until the next search.

| other option | why not |
| --- | --- |
| Name the lane in the cgroup, and adopt such groups at the start | systemd removes a unit's groups when it stops, and the unit takes the memory controller back. |
| Only search by owner, with no note | A peer would count what its neighbours' running tasks hold, and what an earlier pool left under the same number. |

**The fix that stayed** notes each task, with its account and the time from its start to its end. After a restart, one search finds the files that this account last changed in that time, up to the noted size (`EarlierFiles`). From then on the peer looks only at those files, and drops one for good as soon as it changes. So nothing counts twice, no launch searches, and it works under any account. Every doubt is in the lane's favour: a file that is renamed or appended to is forgotten, and so are all but a task's 1,024 largest. A task that is running when its peer crashes has no note.

**Test.** `LimitsTest.filesLeftInMemoryStillCountAgainstTheirLaneAfterARestart`, which also restarts twice and writes over the file.
