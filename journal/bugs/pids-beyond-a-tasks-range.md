# A task that uses up its range of pids can meet another task's

Id: K6. The models that built 0.5.0 [knew of it](../what-a-task-shares.md#pids). **A limit of the kernel.**

**How it shows.** A task's later processes get pids that it has not reserved. If another task uses such a pid at that moment, and both name a file `/tmp/x.$$`, they share it. A range has about 16,000 pids on 32 cores, and 128 on a host before Linux 6.14 that has only 32,768.

**Cause.** The kernel lets us set where a namespace begins to count, but not confine it to a range. Past its limit it goes back to 300.

We built none of these:

| option | why not |
| --- | --- |
| Move a task to a new range when it nears the end | The peer looks ten times a second, and a shell uses 128 pids sooner. So it fails on the hosts where it matters. |
| Choose each pid, through seccomp | Every fork would wait for the peer. |
| No PID namespace | Tasks would see each other, and outlive their cell. |

The manual said that a clash takes many thousands of processes. It now gives the smaller number too.

**A try.** Since Linux 6.14 each PID namespace has a `pid_max` of its own, which might have closed the range at its top. On Linux 7.3 we set it to 5,010, with the count at 5,005. The next processes got 5,008, 5,009, 300, 301 and so on, and no setting moves that 300. So all tasks that reach their top would meet at 300, which is worse than walking on from places far apart. The expected failure in `HostChangesTest` is now a test of the bound, and the manual states the limit.
