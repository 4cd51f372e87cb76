# An array ran on after it was cancelled (callers-5, callers-6, callers-20)

**Found by.** A model tester of the clients.

**How it showed.** An `sbatch` that got SIGTERM left 262 elements running, and said nothing. After a `scancel` during the sending, 9,600 of 10,000 elements ran. So did the job of an `srun` that was interrupted while its request was delayed.

**Cause.** A cancel reaches only what is stored, and `sbatch` went on sending.

**Fix.** An array that takes several requests is sent held, and released when it is whole. On a signal, `sbatch` lets the sending end before it cancels. `scancel` repeats its cancel while the job has an open part.

**Test.** `test_nothing_is_left_of_an_array_that_is_ended_while_it_is_sent`, in `test_habits.py`.

**Cost.** A large array starts only once it is sent. An interrupted `sbatch` takes up to 30 s to end. `scancel` takes 15 s for a job whose sender has died.

**Left.** A sender that stalls for over 15 s can still go on after `scancel`, which warns of that. `allot job cancel` is unchanged. Beside a `submit` of 100,000 tasks, the tester saw it leave 85,000. `LateOpeningStoriesTest.theRestOfAPartDoesNotRunAfterItsJobsCancel` is expected to fail.

**A try.** We [had a cancelled job refuse further tasks of its open parts](../two-more-tries-on-jobs.patch), in the simulator. That test then passed, but a sender that repeated its request a minute after the cancel was refused too, where it now resumes the job. `submit` resumes under the part that it finds, so the two send the same requests. We undid it.

**Run later on the code before the mend (91a3c143).** The test fails there, at its first case: elements are left after the signal.

**A cost that a later model tester found (last-calls-10).** A held array does not drain, so one of several requests must now fit under its lane's `max_waiting`. Otherwise `sbatch` fails after 30 s, and nothing runs. In 0.7.0 it was sent as the lane drained. We kept the hold, since this failure is loud and the old one left elements running.

**Since level 7,** what stayed open here is ended or refused by [sealing jobs](../sealing-jobs.md).
