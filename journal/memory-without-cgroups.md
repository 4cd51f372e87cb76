# Memory limits without cgroups

**The problem.** With read-only cgroups, as in Docker, a task held 600 MiB under `--memory 100M`, and nothing said so. The status told a root peer to run as root.

**The choice.** The peer already sums a task's resident memory ten times a second, so it now kills a task that is over its own `--memory`. That sum counts forked pages once for each process, so a sum that is over is first checked against `smaps_rollup`, which is exact but slow. Where the peer may not read that, the plain sum stands.

Refusing such tasks would have stopped every script with `--mem` on a laptop. Enforcing the default limit too would have killed programs that never named one, and that the manual had said were not limited there.
