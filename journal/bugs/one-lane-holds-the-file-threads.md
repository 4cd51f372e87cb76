# One lane held all threads for files (tenants-10)

**Found by.** A model tester of the guards between teams.

**How it showed.** After 32 requests that each named 15,000 jobs that did not exist, another lane's upload of a byte had no answer in 45 s.

**Cause.** Lanes shared one queue of 32 threads. Each name was looked up, even after the caller had gone.

**Fix.** `LaneThreads` gives a lane another thread only while it has fewer than are free. Work ends when its caller hangs up, and at the 101st unknown job.

**Cost.** One lane has 16 of a peer's threads, where it had 32.

**Test.** `LaneThreadsTest`.
