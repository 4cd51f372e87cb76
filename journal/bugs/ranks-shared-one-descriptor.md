# Ranks tore each other's lines, and emptied the job's output (slurm-1, slurm-3)

**Found by.** A model tester of the Slurm commands.

**How it showed.** Rows of four ranks were cut into each other. After `echo x >/dev/stderr` in a step, all earlier output was gone. Both jobs succeeded.

**Cause.** Ranks inherited the output file itself. Their buffers end in mid-line, and opening `/dev/stderr` opens that file anew.

**Fix.** Each rank writes to a pipe, and a relay passes that on: `cat` for a lone rank, and otherwise a line at a time. A relay that cannot write fails the step. Labels now reach an `--output` file too.

**Test.** The first three in `allot-slurm/trials/test_steps.py`. The third passed before the mend, and guards the relays.

**Relays that were weighed.** Peers need have nothing but bash and the usual small tools.

| Relay | Result |
| --- | --- |
| `stdbuf -oL sed` | Built first. GNU sed 4.9 then exits with 0 on a full disk, which the third test caught. |
| `sed -u` | It reads one byte with each call. |
| `stdbuf -oL tr` | It wrote blocks of 4,096 bytes that ended in mid-line. |
| `grep --line-buffered` | Not tried, as it adds a last newline to binary output. |
| `stdbuf -oL fold -b` with a huge width | One write for each line, exact bytes, and an error on a full disk. Chosen. |

**Cost.** One or two processes for each rank, and a write for each line. A line over 4 KiB can still be cut. The script itself still has the file, so its own `>/dev/stderr` empties it.
