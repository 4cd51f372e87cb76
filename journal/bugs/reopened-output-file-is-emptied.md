# A command that reopens its output file empties it (others-5)

**Found by.** A model tester.

**How it shows.** With `--stdout` or `--stderr`, `echo note >/dev/stderr` erases the earlier lines and leaves NUL bytes. The task succeeds.

**Cause.** The task has the file itself, so opening it by name truncates it.

**Mended** by [a pipe and a process that copies it](../output-files-behind-a-pipe.md).

## Closed streams of a client

With its input closed, `allot submit` warned of piped input, as the next file to be opened took that place. The launcher now fills closed streams first. Writes to a closed output still fail (`test_closed_streams.py`).
