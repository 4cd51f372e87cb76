# A stall is free for a task that works on behind a full pipe (K8)

**Open.** The models that built 0.5.0 knew of it; [stopped peers](../stopped-peers.md) has what they tried.

**How it shows.** Stop a peer with SIGSTOP. One process of a task prints over 64 KiB while another works on. A task that lived 4.1 s counted 75 ms toward its charge and its time limit.

**Cause.** A full pipe is taken to mean that the whole task waits.

**Idea.** Let the cell's first process spill the pipe to the scratch folder during a stall, so that nothing waits and nothing is free.

**Test.** `StoppedPeerTest.aTaskThatWorksOnBehindAFullPipeIsChargedForTheStall`.
