# A manual for newcomers

**Problem.** The manual of 0.4.0 had 30,200 words and no page of concepts. Read as a Slurm operator would, it was hard to use. It had been kept short by compressing sentences, as in "always half as much again as the store may need". *Bench*, *turn*, *partition*, *deposit* and *owner* each had several meanings, and the page of figures named 34 commits.

**Our wrong guess** had been that the manual was long because the product is large. Most of the length was tuning constants, test results and facts that stood on several pages. Without those, the same pages came to about 15,000 words from 24,400, in longer sentences and with three new pages.

| Choice | Why |
| --- | --- |
| Pages by what a reader wants to do, with internals in a folder of their own | A user of `submit` had to read past tokens, lane files and Landlock. |
| An example with numbers in place of a formula | "With 100 GiB free, tasks may write 96 GiB" answers the question that the formula left to the reader. |
| Timeouts that no user can act on stay in the code | They change often, and had already drifted: a deposit was 5 s on one page and 10 s on another. |
| The manual keeps only figures that users meet | The rest are in [the measurements of 0.4.0](measurements-0.4.0.md). |
| A script checks links and anchors | Pages are named from code, the changelog and this journal, and nothing noticed when a heading changed. |

## Sizing disks

Three peers of 0.4.0 each held every shard. After each job they were restarted, so that the log was written out, and one peer's tables were added up. One run.

| Job | Growth | Each task |
| --- | --- | --- |
| 300,000 waiting tasks of an array, with six arguments, a folder and a variable | 21.9 MB | 73 bytes |
| 60,000 finished `echo` tasks | 4.6 MB | 77 bytes |
| 10,000 finished tasks that print 4 KB of random base64 | 43.1 MB | 4.3 KB |

An empty store took 89 MiB. Tasks of an array compress very well, so the manual says 200 bytes, plus whatever differs between tasks. Its factor of two for compaction and takeovers is a judgement, and was not measured.

## Restoring a pool

The same pool was put through two of the manual's recipes.

- All three folders were copied while the peers were stopped, and put back after further work. The pool came back unaided, with all 370,014 tasks and a balanced ledger. A later job was gone, and a token that had been revoked was valid again, so the manual warns of that.
- Two of the three folders were deleted while the peers were stopped. `allot recover --yes` brought everything back, and no shard needed a recovery of its own. The old manual said that such a shard needs the operator, which is so only if no peer returns at the lost disk's address.

## Halving it for 0.9.0

**Problem.** The README and `docs/` had grown to 70,500 words, by `wc -w` on the Markdown files. Nearly every mend had added a sentence on its corner case, so the common use of a feature stood among its rarest ones. Three tables repeated `--help`, `openapi.yaml` and the alert rules, and one had drifted: the page on Slurm said both that a job gets its caller's `ulimit`s and that it does not.

| Option | Outcome |
| --- | --- |
| Shorter sentences | Not tried again, as that made the manual of 0.4.0 hard to read. |
| Delete what `--help`, `openapi.yaml`, `/metrics` or an alert's description says | Chosen. The tables of options, calls, metrics and alerts went. The page on HTTP fell from 3,200 words to 1,000. |
| Move edge cases and tuning constants to the entry that explains their design | Chosen. Each entry has them under a last heading. |

The manual now has under 40,000 words, with new pages on common uses. The cost is that a reader who meets a rare case must rely on its error message or search this journal, and that nobody keeps the moved details up to date. Promises stayed in the manual.

## The pages on notebooks and containers

Both were run on a real pool from the archive. JupyterLab ran as a task, and a cell's `Executor` gave the right sum through its kernel. The worker ran under Podman 4.3 with runc, on a host with both versions of cgroups, in an image made by debootstrap. Docker, Kubernetes and a host with only cgroup v2 were not tried.

`--privileged` alone gave no cgroups under version 1. Without a cgroup namespace, the container's own group is mounted as the root, while `/proc/self/cgroup` still gives the whole path. With `--cgroupns private` the two agree. An unprivileged container ran tasks under Landlock, hid the join token from them, and enforced `--memory`. A stop waited for a task of 8 s, and the worker came back as the same disk.
