# A further machine's fetching used up the time limit (ranks-6 of 0.9.0)

**Found by.** A model tester of the workers.

**How it showed.** `srun wc -c input` failed its limit of 10 s, as the second machine fetched for 20 s.

**Cause.** The command began once the other members had their slots, and not their files.

**Fix.** If the task has inputs or an image, the first member sends each other one a rank that does nothing, and begins when all have answered. That wait counts as fetching. The other design was that a member reports its start only once it has its files. The first would then give its slots back after 2 s, all would fetch in turn and for free, and a new level would be needed. It was not built.

**Test.** `PhaseTest.aFirstMachinesCommandBeginsOnceTheOthersHaveTheirFiles`.

**Cost and limits.** Such a task starts one rank's launch later.
