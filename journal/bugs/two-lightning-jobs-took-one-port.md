# Two Lightning jobs took one port

A model tester of outside programs noted it by reading. Slurm has it too.

**How it showed.** Under `sbatch`, Lightning takes 15000 plus the last four digits of the job's id as its port. Two such jobs on one machine would meet at one rendezvous.

**Fix.** At a job's first step of several ranks, its peer reserves that number, as it does [a task's own port](retry-got-its-neighbours-port.md). Only if another job has it do the ranks get a free `MASTER_PORT`. Setting one in every job would be simpler. But programs that pick their own port only if none is set would then collide inside one job.

**What is left.** The number is reserved only on the job's first machine, and not across a restart of its peer.

**Test.** `test_a_jobs_ranks_get_a_port_if_another_job_has_the_one_of_its_id` in `test_machines.py` holds the number itself. Lightning was not run for it.
