# A job reads as succeeded while a client extends it (recheck-jobs-10, K4)

**Found by.** A model tester of the fixes.

**How it showed.** A job had 5 finished tasks, and one `submit` added 4. Between its requests the job read `succeeded`, and a task that waited for it started.

**Cause.** The clients declare only the tasks of one call, and the job's earlier tasks already meet that size.

**Open.** No fix was tried. The client must add the tasks that the job has, less those that this call resends, as the command line does. Until then, give the whole size as `job_size`.

**Test.** `RealPoolTest.test_a_job_has_not_succeeded_while_a_call_extends_it`, which is expected to fail.
