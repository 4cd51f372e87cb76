# The Slurm trials failed under load (part of N87)

**Found by.** The developers.

**How it showed.** With eight pools on three cores, the test of Nextflow's calls never saw its job time out. Earlier runs had lost peers.

**Cause.** The check started all its pools at once, 26 peers in all. That run kept no record of the job. Our guess is that the warning signal, which comes after 4 s, arrived before the script had set its trap.

**Fix.** The check runs two pools at once, and one more for every four cores. A wait that fails now prints the jobs' states. No test's limits changed.

**Test.** None; it is the check itself.
