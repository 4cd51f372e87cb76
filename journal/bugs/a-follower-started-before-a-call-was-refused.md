# A follower started before a call was refused

The author of [the checks](../checks-after-a-call.md) knew of it. A model tester of jobs found that only a call's first 100 missed files were judged (turns-5).

**How it showed.** A call looked for a file of its program's folder, and its task succeeded. The job succeeded too, and the refusal came only when the program read the value.

**Cause.** A job was closed once its calls were sent, and a `map` judged each value as it was read.

**Fix.** A call that may need judging holds its job open, as a chunk already did. It is judged as its outcome arrives, whether or not anyone reads it. All its missed files are judged.

**Another option,** which was only reasoned about, is to send the folder's names along, so that the peer can refuse by itself. That cannot be exact below the first level, and does nothing for generators.

**Cost.** Unless its request has a `cwd` or files, an `--after-each` follower waits for all of the job, and a program that is killed after `seal()` leaves it open.

**Tests.** An expected failure in `test_executor_job.py` is now a plain test, beside one for `submit`, chunks and generators. `test_surroundings.py` has a call that misses 500 files first.
