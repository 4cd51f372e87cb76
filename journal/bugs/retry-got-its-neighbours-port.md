# A second attempt got its neighbour's `MASTER_PORT` (day-5, leans-2 and peers-1 of 0.9.0)

Three model testers found it apart.

**How it showed.** In a sweep of tasks on two machines, some were requeued. Their ranks joined the rendezvous of a sibling, summed its tensors, and then failed.

**Cause.** The port was the hash of the task's id plus its attempt. Ids count up, and so do their hashes. Nothing looked whether the port was free.

**Fix.** The first machine's peer takes the next port from 25000 to 28999 that it can bind. It reserves the number until the task ends by holding the UDP port on loopback, which other peers on the machine see too, and which the kernel frees if the peer dies. Holding the TCP port instead would keep out a program that binds without `SO_REUSEADDR`. The range is clear of Lightning's own ports, of torchrun's defaults and of ephemeral ports. The manual's `torchrun` now has an `--rdzv-id`.

**What is left.** The port is chosen with the task's variables, and reserved just before its command starts. If another peer on the machine takes it in between, the launch fails as the peer's fault, and is tried again. Under `sbatch` the peer sets no port, as Slurm sets none.

**Test.** `test_a_task_gets_a_port_that_nothing_has_and_keeps_it_from_other_peers` in `test_machines.py` binds all ports but ten, and fails on 0.9.0. The three scripts hold, two of them with torchrun itself.
