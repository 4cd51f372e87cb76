# The compilers of a worker

**Problem.** A worker spent over 5 s of CPU in its first 6 s, mostly compiling, just when it fills with tasks. The launcher also scanned `/proc` to guess whether a stable peer shared its cores, and then only delayed the optimising compiler, C2.

All figures are from 0.8.0's code with other flags, on four cores of a busy machine.

| Flags | CPU in a worker's first 6 s | Its first task, s | SHA-256, MiB/s |
| --- | --- | --- | --- |
| C2 delayed, as in 0.8.0 | 5.7, 5.0, 5.2 | 1.5, 1.5, 1.6 | Not measured; 1,161 with the JVM's defaults |
| Only C1, and no replay of the cache's profiles | 2.7, 2.8, 2.8 | 1.0, 1.0, 1.0 | **109** |
| **C1 without profiles, and C2 for ciphers and hashes** | 3.1, 2.7, 2.9 | 1.3, 1.1, 1.0 | 1,035 |

Only C2 uses the processor's SHA and AES instructions, and a worker hashes every input. An earlier try kept C2 for those classes, and lost most of the gain, we think because C1 then builds profiling into all other code. Turning its kinds of profiling off one by one leaves little but counters. A native provider of ciphers would take 0.5 s to load, and be one more library. **The aim of 2.5 s is narrowly missed**, and only C1 missed it here too.

**Wrong guess:** that ciphers could wait for 10,000 calls, as hashes can. A hash is called for each 64 bytes, but AES-GCM for each record of 16 KiB. So 256 MiB took 3.1 to 3.8 s of CPU. At 1,000 calls it takes 0.8 to 1.0 s, against 1.1 to 1.6 with the JVM's defaults.

## Stable peers

They keep C2, as a warm one's median wait is 4.0 ms with it and 4.6 without. But where several share a few cores, it costs too much. Four new stable peers of 8 slots ran 6,000 commands of 50 ms on four cores, once each:

| Flags | Slots busy | The peers' CPU, s |
| --- | --- | --- |
| A stable peer's | 34% | 92 |
| C2 delayed | 50% | 57 |
| Only C1 | 73% | 32 |
| A worker's | 77% | 30 |

So `allot up` and the black box, which know how many peers they start, give a worker's flags to peers that have under two cores each. The launcher guesses no more. Whoever starts several stable peers by hand on a small machine now gets the first row in place of the second.

**The aim of 95% on a young pool is not shown.** These cores were too few and too busy for it.
