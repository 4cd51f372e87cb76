# A task whose main process ended early was not kept (core-6 and ranks-16 of 0.9.0)

**Found by.** Model testers of the core and of the workers.

**How it showed.** A script that left its work in the background was lost in a crash after 10 s. So was a task that reached 5 s during a drain.

**Cause.** A holder was started only while the main process lived, since the reply that tells of its end was saved only from then on. A draining worker kept nothing new.

**Fix.** That reply is remembered until the run is kept, and a run is held for as long as it has processes, also during a drain.

**Test.** `KeptRunTest.aTaskWhoseMainProcessEndedBeforeItWasKeptIsKept`.

**Cost and limits.** Each reply of a cell takes one more system call. That was not measured.
