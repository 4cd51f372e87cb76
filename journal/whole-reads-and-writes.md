# Whole reads and writes in a program that cannot add

**Problem.** `srun` in a job, and the relay before an output file, are [lists of system calls](launching-commands.md). A freeze cuts short a read or write that waits, and those lists took a part for the whole. The usual loop needs a sum and a difference, which a list cannot make. Jobs that are kept across an upgrade have the program of 0.9.0, so it could not gain an instruction either.

| Option | Verdict |
| --- | --- |
| Write at most 4 KiB at a time | Not built. Only a pipe keeps such a write whole, and a terminal, a socket or a file server does not. |
| Add by seeking in a memory file | Not built. `ulimit -f` applies to such a file. |
| Have the peer send the rest again | Not built. It needs a round trip for each frame, and the relay has no peer. |
| **Let sockets do the arithmetic** | Chosen. |

- **Between the peer and a copier,** the socket is `SOCK_SEQPACKET`, so a frame arrives whole or not at all.
- **After a short write,** `WholeWrites` puts the buffer into a new socket pair, reads away as much as was written, and reads the rest back. That last read gives the new count. A write that is not cut costs nothing more.
- **A result is compared only once,** and this one must be compared with the count, with `EAGAIN` and with `EINTR`. Two calls of `umask` give its low nine bits back.
- **A list of over 30 KiB** could be parted on its way to a proxy, which then ended. The program reads a header and a body, and goes to the list's entry. So the peer first makes that entry lead straight back, then sends pieces that a socket delivers at once, and sends the true entry last. A trial with 900 KB of variables did not strike this in ten steps, so that part rests on reading.
- **Each copier says when it has finished.** An end with no such word fails the step.
