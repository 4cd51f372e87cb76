# Resends had the wrong content, or left their job open (callers-1, callers-11, callers-14, callers-19, callers-21)

**Found by.** A model tester of the clients.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| callers-1, callers-21 | After one refusal, all 20 tasks of a Python generator ran with its last seed. | The generator used one dict, and a refused task was encoded again for its new key. | A task's dicts and lists are copied as the generator gives it. |
| callers-11 | A half-sent job stayed `incomplete` when several threads sent the rest. | One call took the client's open part, and the others did not find it. | Calls that go on with an open part take turns, in both clients. |
| callers-14 | So did one whose keys began with `auto-`, when a new client repeated the call. | Both clients took those keys for made-up ones, and gave the part a random name. | They go by the key's whole form. |
| callers-19 | Python's `rerun_job` returned as usual though it had left a follower out. | It dropped `left_out`. | It raises, as the command line fails. |

**Tests.** `test_open_bugs.py`, `test_resending.py`, `test_parts.py` and `JobPartsTest`.

**Cost.** One client sends the rest of its half-sent jobs one call at a time.

**Left.** The pool itself still knows a task by its content if its key begins with `auto-`.

**A deadlock that this caused (recheck-fronts-4).** A model tester found that Python's one lock was held while the caller's generator was read. So the rest of another half-sent job waited past any patience, and for ever if its thread fed that generator. A generator's call now takes the open parts, and the lock, for one request at a time. A lock for each job would still have hung two threads that share one job's rest. Java takes only lists.

`test_the_rest_of_one_job_does_not_wait_for_anothers_generator` was an expected failure, and the test after it has the shared job. The find's script passes three times, and with its control.

**Run later on the code before the mend (91a3c143).** The four Python tests of the table above fail there.

**The testers' scripts, run again.** All of callers-1 to callers-21 hold but callers-6, which is [open](sbatch-was-cancelled-while-it-sent.md). Three of them (5, 10 and 11) first ran out of time on crowded cores, and held on a second run. callers-20 holds, but `srun` printed a stack trace as its signal came just before its hook was set. recheck-fronts-1, 2 and 4 hold, and 3 is open. Each ran once, most with no control.
