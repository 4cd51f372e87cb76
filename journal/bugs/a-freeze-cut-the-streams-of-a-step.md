# A freeze dropped a step's input, or garbled its output

Ids: ranks-11, ranks-12 and ranks-14 of 0.9.0. A model tester of the workers found them.

**How it showed.** A suspended job's `srun -n2 prog <input` lost 28,992 bytes of its input, and succeeded (12). After a pause of the peer, `srun` wrote wrong bytes, dropped the rest and exited with 0 (11). A suspension failed a step that printed long lines to a pipe (14).

**Cause.** A freeze cuts short a call that waits. The copiers of `SrunProcess` took a short write for a whole one or for a failure, and ignored the count of a read. `RunningStep` took a dead copier for a finished one, and a failed read for the input's end.

**Fix.** [Frames are messages, and writes are repeated](../whole-reads-and-writes.md). A step succeeds only after its copiers' last words. The same mistake is mended in what `srun` prints itself, in the relay before an output file, and in the sending of long lists.

**Cost.** The peer makes one system call for each frame, where it made one for up to 64 KiB of them.

**Tests.** `StepStreamsTest`. Before the fix, four of its six cases with freezes failed, as did those of a killed copier and of an input that cannot be read.
