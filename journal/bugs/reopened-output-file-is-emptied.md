# A command that reopens its output file empties it (others-5)

**Found by.** A model tester.

**How it shows.** With `--stdout` or `--stderr`, `echo note >/dev/stderr` erases the earlier lines and leaves NUL bytes. The task succeeds.

**Cause.** The task has the file itself, so opening it by name truncates it.

**Mended** by [a pipe and a process that copies it](../output-files-behind-a-pipe.md).

## Jobs of the last release's `sbatch`

Their scripts open the files and then `exec` the user's, with no relay. Such jobs wait in a pool through its upgrade, so refusing them would fail sound work. The script's last line has one form, so the peer replaces it with today's (`JobShell.withRelays`, `test_steps.py`). A peer of 0.8.0 has no relay. A `cat` in the job's shell would not do there, as it is killed with the leftovers before it has written the last lines.

## Closed streams of a client

With its input closed, `allot submit` warned of piped input, as the next file to be opened took that place. The launcher now fills closed streams first. Writes to a closed output still fail (`test_closed_streams.py`).
