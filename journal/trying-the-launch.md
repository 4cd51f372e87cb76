# Trying the quicker launch

A model that wrote none of [these changes](new-pools.md) tried them at `4db7424d`, on three real root peers. **It found no fault.**

| Promise | What was tried | Result |
| --- | --- | --- |
| The kept plan hides what a new one would. | 400 launches in one lane, each straight after a random change: a hidden file or folder replaced, its mode or owner changed, a link to it repointed twice, its parent replaced, a tmpfs mounted on it or on its parent, or the host's list of secrets emptied. | No task read a secret, and none failed to start. |
| Output written just before the exit is whole. | 4,000 brief commands that end with a write, on both streams, while a peer was stopped ten times for 0.2 s. | Every byte was right. |
| `commands.jar` has each library that its commands need. | Through the launcher: `--send` of 9 MB, `--collect`, `--input-from`, `job get`, `--wait`, `--script`, `--json-lines`, `--each-line`, `why`, `task`, `logs -f`, `queue`, `results`, `job rerun`, `release` and `cancel`, a lane file in YAML, and seven of Slurm's commands. | All worked. |
| The rest is unchanged. | All tests of `allot-exec`. | 341 passed, and 26 were skipped on this host. |

The real peers were not run as an ordinary user, under Landlock, or with HTTPS.
