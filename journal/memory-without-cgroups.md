# Memory limits without cgroups

**The problem.** With read-only cgroups, as in Docker, a task held 600 MiB under `--memory 100M`, and nothing said so. The status told a root peer to run as root.

**The choice.** The peer already sums a task's resident memory ten times a second, so it now kills a task that is over its own `--memory`. That sum counts forked pages once for each process, so a sum that is over is first checked against `smaps_rollup`, which is exact but slow. Where the peer may not read that, the plain sum stands.

Refusing such tasks would have stopped every script with `--mem` on a laptop. Enforcing the default limit too would have killed programs that never named one, and that the manual had said were not limited there.

**That count killed tasks within their limits,** which 0.8.0 had let run. Each of these held 120 MiB of its 200, on real peers:

| Python program | With read-only cgroups | With Docker's capabilities too | Now, on both |
| --- | --- | --- | --- |
| Calls `subprocess.run` in a loop | killed | killed | ends well |
| Forks twice | ends well | killed | ends well |
| Makes `multiprocessing` pools | ends well | killed | ends well |

Until its exec, a child of `vfork` shows all of its parent's memory, in `smaps_rollup` too. `kcmp` could tell, but Docker refuses it. So a child whose resident sizes equal its parent's is left out, and each process adds only what it had at two counts in a row. One process that is over the limit by itself is killed at the first look.

Root may read another account's `smaps_rollup` only with `CAP_SYS_PTRACE`, or on new kernels `CAP_PERFMON`, which hid this from our first two tries. So the thread now reads it under the task's own account. A process that still cannot be read counts only by itself. We had first meant to count just the largest process there, but that would not have limited a pool of workers at all.
