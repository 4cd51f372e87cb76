# Trying the last losses and wrong answers

Three [known issues](limits-that-were-bugs.md) had been judged too costly to mend, by reading alone. We built a mend for each, ran it once on three cores, and removed it. The commits that begin "Try holding a result" and "Try counting a leftover's exit code" have the code.

## Q1: output on one disk

The trial held each result until the store had its output, as is done for collected files. Forty at-most-once tasks printed 9 KB each while the store was away. Their worker was killed after 15 s and started again, and the store came back.

| | Results in the outage | After the crash |
| --- | --- | --- |
| As it is | 40 | 40 succeeded, and the five outputs that we read were whole |
| The trial | 0 | 40 were `lost` |

So it trades a log that goes with a disk for a result that goes with any crash, and it stops every pipeline that prints. It cannot help a pool with no store either.

A [second copy on a stable peer](second-copies-of-output.md) was built later, and kept. Output that must not be lost belongs in `--collect`, which does wait.

## Q15: a leftover's exit code

The trial gave a task that had exited with 0 the first other code of a process that ended later. Each script ran 20 times in bash.

| Script | Should fail | Failed |
| --- | --- | --- |
| `(sleep 0.1; exit 3) &` | yes | 20 |
| `false & true` | yes | 20 |
| `seq 100000 > >(gzip >/dev/full)` | yes | 20 |
| `(exit 3) & sleep 0.1` | yes | 0 |
| `exec 2> >(grep -v DEBUG >&2); echo done` | no | 20 |
| `true 2> >(grep -v DEBUG >&2)` | no | 20 |
| A `while read` filter whose last test is false | no | 20 |
| A server that exits with 1 at the script's `kill` | no | 20 |
| `timeout 0.15 sleep 9 & sleep 0.1` | no | 20 |
| `exec > >(tee /dev/null)`, and a `kill` in an exit trap | no | 0 |

It fails five sound scripts, and still misses a child that fails before the main process ends, since the shell reaps that. The outcome would depend on which ends first. `gzip` on a full disk and `grep` with no match both exit with 1, so no rule on codes parts them. Only the script knows, and it says so with `wait`.

## Q12: a shutdown that reaches a task first

The trial had each success wait a whole second for the witness, after giving up its slot. A command of 50 ms then had its result after 1,060 ms, against 57 ms. Any gap of over a second would still pass.

No wait can close it. Until the peer's own signal comes, a task that exits with 0 at a shutdown's SIGTERM is the same in every respect as one that an operator told to finish with `kill`, whose result stands. [A BPF program](machine-end.md) would say which tasks had a signal from outside, and so let only those wait. It needs root and a hook in every signal of the host, and was not built.
