# Leads in the clients and the command line

Model testers of the clients and of faults known from other schedulers left these as leads, and some came from reading the mends. None has an id.

## Mended

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An Executor call forked, and its child's `sys.exit(7)` became exit code 1. The child also printed an outcome, which could pass for the call's. | The child ran on into the code that reports the outcome. | A child ends as it would in a script. | `test_a_child_that_a_call_forks_does_not_give_the_outcome` |
| A subclass of `ExceptionGroup` with its own `__new__` could not come back. | The built-in constructor got the subclass's arguments. | It gets the message and the exceptions. | `test_a_group_of_exceptions_with_its_own_constructor_comes_back` |
| `finished`, and so `job rerun`, failed at once on a shard that was away for seconds. | A page that names such a shard is a good reply, so it was not tried again. | Both clients read on until their patience ends. | `FollowingTest`, in both languages |
| `submit --wait ... \| head` printed two lines of errors. | It reported its own errors, past the place that knows a broken pipe. | It ends without a word, and the task goes on. | `LocalPoolTest.outputThatGoesToHeadEndsWithoutAMessage` |
| On a peer's own machine, a bare `HOST:PORT` was HTTP in Java and HTTPS in Python. | Java resolved the name, and Debian gives a machine's name the address 127.0.1.1. | It is HTTP only if it spells out loopback. | `AllotClientTest.aBareAddressIsPlainOnlyIfItSpellsOutLoopback` |
| After the pool key was replaced, a saved request with sealed values was refused as changed. | A retired key and a changed task fail alike. | The refusal names both causes, and says to read the task again. A retired key must open nothing. | `SecretsTest.aValueThatARetiredKeySealedGetsThatCause` |
| A conflict in `job rerun` advised `--job`. | The message is shared with `submit`. | It advises `--as`. | None |

## No bug, or mended before

| Lead | Verdict |
| --- | --- |
| `JOB:ITEM` may not find a rerun's tasks. | `JOB.rerun-1:ITEM` finds them, as `JobEndingsTest.aRerunsTasksAreFoundByTheirItems` shows. `JOB:ITEM` is the first task's key. |
| `tasks` and `allot results` do not wait for a shard. | They give all that is in reach at once and then fail, as the manual says. Waiting would hold `allot queue` up in the outage that it is meant to show, and `results` prints a cursor to go on from. |
| A call cannot give the script's functions to `multiprocessing`. | That module sends them by name, and the peer has no such script. It fails aloud, and the manual now says so. |
| A task after an Executor's job can start while calls are unsent. | An Executor cannot know how many calls are to come. It is [K4](half-sent-job-succeeded.md). |
| An Executor's futures are cancelled if their `after` job fails. | Their tasks are cancelled, and the futures say so. |
| An `unknown` submission may keep a call's old key unsent for ever. | By reading, no longer: a call runs again only after its own submission has given it an id. |
| A new pool refused tasks for over 30 s with "shard is moving". | It was seen twice on overloaded cores, and was not tried again. |

The other leads of those testers have files of their own: [an outage taken for lost output](clients-guessed-what-output-was-lost.md), [classes and cached functions](returned-object-rewrote-its-class.md), [items with zeros](job-logs-out-of-order.md), [a feed that lags](feed-said-caught-up.md), [sums in CSV](sums-that-left-something-out.md), [tokens in held calls](token-judged-only-once.md) and [one call that holds up others](one-refusal-failed-every-future.md).

## Leads in Python calls and Slurm's commands

The testers of calls, Slurm and tools left these. Each was run once on real peers.

| Lead | What the run showed |
| --- | --- |
| An exception loses `errno`, `filename` or `code`. | It keeps them. A local pool loses all three. |
| A field of an `ndarray` subclass is lost. | It arrives. |
| A semicolon on `stderr="/dev/stdout"` kills a `map`'s thread. | The sum was right, and no thread raised. |
| `random.seed(3)` in the script does not make `submit(random.random)` repeat. | True, and so for NumPy. To copy that generator would give all calls one number. The manual now says to seed it in the call. |
| `afternotok` may miss a follower that was cancelled. | It runs after one whose dependency failed. It is cancelled after an `afternotok` job that was not needed, since that counts as [skipped](../../docs/pipelines.md#clean-up-and-failure-handlers). That fits what the tester's storm saw. |
| `aftercorr` with no counterpart, and `afterok:A_9` with no such element | Those jobs are cancelled, and `sbatch -W` exits with 1. |
| submitit may get an error from a job that then runs again. | True. After `allot requeue`, the call's child died of SIGTERM, `result()` raised, and the job then completed. submitit ignores that signal and stores the error. It raises, and gives no wrong value. No real Slurm was run to compare. |
| The caller's `ulimit -s` does not reach the job. | **Open.** The job has its peer's limit. The manual now says so, and `test_a_job_has_its_callers_limit_on_the_stack` is expected to fail. No fix was built, as it would change the limits of jobs that run today. |

**Limits, mended.** The launcher reads `ulimit -Sa` before Java starts, as Java raises its own limit on open files. The job's shell sets those soft limits, up to its hard ones. `test_habits.py` has the tests.
