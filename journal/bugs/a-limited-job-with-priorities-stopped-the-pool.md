# A limited job with many priorities stopped the pool

Id: brink-6 of 0.9.0. A model tester of limits found it.

**How it showed.** A job with `max_running` had 30,000 tasks, each with its own priority. Each peer that opened one of its shards stalled and was suspected. Another lane waited 90 s.

**Cause.** Each priority is a queue, and a job that keeps its order stays in memory. Each change of one queue visited all the job's others, so opening the shard was quadratic. Each report to the issuer listed them all.

**Fix.** `LimitedQueues` keeps 32 of a job's queues near, and sorts the others in the lane's turns. A report lists the near ones, and one turn that none may pass. A limit whose queues have not changed repeats its last report, and a view changes nothing unless other shapes fit. Since the queues are still in the journal, a lane may have 10,000 on a shard. The script's probe then waited 0.04 s at most. The disks that 0.9.0 had left sick opened with all their tasks, and the cancel took 2.3 s.

**Cost.** Further queues get 429 until some have started. A report names at most 1,000 queues that are kept back. Behind those, tasks that wait for the same thing may start in the order in which their shards hear of it. A job that gets its limit later, and has over 20,000 queues on a shard, starts in any order.

**What failed.** The near queues were first kept in the order in which they came. A task that came back from a lost worker then stood behind a later queue, which `AdoptionStoriesTest` showed. Reports also first waited for the sorting, which held up other lanes' limited jobs.

**Tests.** `ItemOrderStoriesTest.tasksWithAPriorityEachKeepTheirOrderInShortReports`, and `StepSizeStoriesTest.aLimitedJobWithTooManyPrioritiesIsRefusedTheRestUntilSomeHaveRun`. Both failed before.
