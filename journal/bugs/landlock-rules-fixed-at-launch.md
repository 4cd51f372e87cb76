# Under Landlock, a running task's view of the files does not follow the host

Ids: admin-7, admin-8 and part of K40. A model tester of the operator's tools found them.

**How it showed.** With no namespaces, a running task read the key of a pool that was started after it, and a `--hide` path that was created later (admin-8). It also lost `~/conf` when the host replaced that, and could not read a new `~/data` (admin-7).

**Cause.** Landlock allows inodes, and all that is beneath them. The rules name each entry beside the way to a secret, and nobody outside a task can change its rules once it runs.

**Fix.** A hidden path of the peer's own is fenced before it exists. The fence is at the first missing name, as fencing the whole path would have the rules list a folder that someone may yet make a link.

**Later secrets.** Nothing can foresee a later peer's secrets, or a link's next target.

| option | why not |
| --- | --- |
| Stop every running task when a secret appears | Starting a second pool would cost the first its running work, and fail what runs at most once. A root peer's key and data are guarded by their modes, and an ordinary user's tasks have [other ways](limits-of-isolation.md) to that user's secrets. |
| Allow the whole folder that leads to a secret | That allows the secret. |
| Open files on the task's behalf, through seccomp | Every open would wait for the peer. |
| **Have the later pool ask first, and refuse it while a task could read its folder** | Chosen, as `Exposure`. The running work goes on, and the cost falls on whoever can wait. |

A peer locks every byte of the account's list of secrets while a task runs, except one byte for each path that is hidden from that task. A new pool lists its folder, and then waits up to 3 s for that byte to be free. The lock comes before the task's plan, so no launch slips between. Locks need no clock and end with the peer. We first thought of comparing a task's start with the age of a link, which a change of the date would have fooled.

This closed a gap under namespaces too, which nobody had listed: `allot up` wrote its key before any peer had listed the folder. Root's pools do not ask. Their modes keep out every task but root's own, and a paused peer of one pool must not keep another from starting.

**Files that come later** stay unreadable, and this is a limit of the kernel. On Linux 7.3, with version 11 of Landlock, we let a parent keep the ruleset and add a rule for a new file after its child was confined. The call succeeded, and the child still got "Permission denied", as a domain is a copy. Allowing the folder would allow `~/.ssh`. Two things did change. A folder that leads only to the read-only build can now be read whole. And a task that fails on such a file has a `reason` that names it.

**Tests.** `IsolationTest.aSecretThatIsFirstMadeWhileATaskRunsIsHidden`, under Landlock, and `ExposureTest`, which replaces two expected failures of `KnownGapsTest`.
