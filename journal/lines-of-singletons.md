# The pool keeps the line of singletons

`sbatch --dependency=singleton` made a lock of a hold, a listing and a cancel, and [its holder could die](bugs/a-client-holds-the-singletons-lock.md). A task now has the field `singleton`, and the jobs of a lane that share it stand in a line at one shard.

| Option | Verdict |
| --- | --- |
| Wait for the predecessor | Cancelling that lets two overlap. |
| Wait for all unfinished namesakes, with a higher bound | A chain of 1,000 stores half a million waits, and calls at one moment still race. |
| Enter the job when its record is opened | A request that stores nothing leaves an entry, or an incomplete job, that blocks the line. |
| Take a lock last, and keep the order by `after_any` | A hundred cancels in a row would let a job pass. |
| **A queue joins the line by a `Follow`, and leaves when it has ended** | Built, as `SingletonLines`. The others were only reasoned about. |

So the line has exactly the jobs that have unfinished tasks. Letters are slow, so a shard confirms a singleton only once the line's home has committed its place. If that takes over a second, the answer is `unknown`, and the sender repeats it. After each change the home tells the first queue again, which leaves if it has ended, so a shard that went back in time blocks no line.

`sbatch` still lists its namesakes, and waits by id for those that are not in its line: jobs that are no singletons, and those of other lanes.

**Cost.** A singleton's answer takes one more commit. Two that are sent at one moment can overlap until `allot upgrade finish`, where `sbatch` warns. The old lock prevented that. At first [each lane had its own lines, and a restore shuffled them](bugs/singletons-of-different-lanes-overlapped.md).
