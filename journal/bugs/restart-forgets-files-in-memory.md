# A restart forgets the files that lanes left in memory (K10)

**Open.** The models that built 0.5.0 knew of it; see [the memory ceiling](../memory-ceiling.md).

**How it shows.** A task with a limit of 200 MiB leaves 180 MiB in a tmpfs. Its lane's next task cannot take 40 MiB more, unless the peer has restarted meanwhile. So each restart lets a lane leave as much again.

**Cause.** `Leftovers` knows dead cgroups and their lanes only in memory.

**Idea.** Name the lane in the cgroup, and adopt such groups at the start instead of removing them.

**Test.** `LimitsTest.filesLeftInMemoryStillCountAgainstTheirLaneAfterARestart`.
