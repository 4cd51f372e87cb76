# The interfaces after the fixes of 0.9.0's bugs

**The question.** Did the fixes slow what users call? `clients/python/benchmark.py` ran on 0.9.0 (ad39fcbbe) and on 6f7f29b49, three times each in turn, on 16 quiet cores. Its options were `--parts commands client cli executor --rivals --commands 4000 --tasks 50000 --output-mib 256 --calls 3000 --slots 16`. Those are smaller than the manual's, so the rates are lower. Every answer was right.

| Least to most of three runs | 0.9.0 | After |
| --- | --- | --- |
| `/bin/true` on a new pool, a second | 1,190 to 1,705 | 1,265 to 1,787 |
| After that | 2,325 to 2,908 | 2,016 to 3,148 |
| Start wait on an idle pool, ms | 5.9 to 7.4 | 6.6 to 6.7 |
| Python submits and awaits `/bin/true`, ms | 7.5 to 8.8 | 8.0 to 8.5 |
| One job hands over to the next, ms | 12.0 to 15.5 | 13.2 to 14.5 |
| Submit many, a second | 11,262 to 13,343 | 12,502 to 13,325 |
| Read many, a second | 18,687 to 22,066 | 20,112 to 22,482 |
| `allot submit`, ms | 26 to 32 | 25 to 29 |
| `submit --wait`, ms | 353 to 402 | 374 to 407 |
| `sbatch`, ms | 30 to 37 | 32 to 33 |
| `squeue`, ms | 33 to 40 | 38 to 40 |
| 256 MiB through `submit --wait`, s | 3.4 to 3.8 | 3.5 to 3.6 |
| `map` of 3,000 small calls, a second | 10,456 to 13,717 | 11,122 to 11,506 |
| **The same by `submit`** | 568 to 578 | 546 to 562 |
| **One call, ms** | 23.0 to 25.0 | 23.9 to 28.3 |
| **A call with 1 MB, ms** | 62 to 68 | 67 to 74 |
| **A call with 100 MB, ms** | 490 to 501 | 513, 663 and 1,778 |

Only Python's calls lost, by 4 to 17% at the median, and by a third with 100 MB. We did not trace that last row, whose runs differ threefold.

A `map` of 3,000 calls is over too soon to show the cost of each. One of 50,000 had lost half its rate on later code, and [has most of it back](checks-after-a-call.md).
