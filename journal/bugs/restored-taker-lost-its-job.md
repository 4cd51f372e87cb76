# After a restore, a waiting taker no longer kept its job

**Found by.** `KeptResultsSwarmTest`, in 3 of its first 60 seeds (12, 34 and 50).

**How it showed.** A task waited to take a job's files, and its wait for the job's end had been met. After a restore the job expired under it.

**Cause.** A queue whose waits were met asks all its questions again in a new era, also the one by which it follows a job's files. The home answered that like any wait that had been met, and struck the queue from the job's followers. Pins hid this, as they outlast a job that has succeeded.

**Fix.** `Followers` gives a taker no verdict in any era.
