# A job's time left

## The problem

The first estimate was a job's remaining work over the summed speed of its running tasks. That is right only for a job that keeps its slots. In a fair-share pool few do: a job with a thousandth of the pool was given 19 hours, and finished seconds after the other lanes had emptied.

## Options

| Option | Verdict |
| --- | --- |
| Keep it, and say in the manual that it can be far off | A number that can be nine times the truth is worse than none. |
| Extrapolate the job's recent rate of results | The same fault, as the rate changes when a rival ends. Not built. |
| Run the scheduler forward on a copy of the pool | Exact only if task lengths were known, and it costs a step for each waiting task. Not built. |
| Treat work as a fluid, under a best and a worst guess, and answer only if the two agree | Chosen. It costs a step for each queue. |

A job ends once the pool has done its work and all that its rivals get done meanwhile. Other lanes keep their ratio to its lane until they run out, and jobs of its own lane take turns with it. Caps, a job's limit and the peers that it fits bound its rate. The peer that is asked reads every shard's open queues, at most once a second, and less often the more queues there are. Nothing is added to the path of a start.

Three things are unknown, and each is guessed both ways:

- **How long tasks are.** Short ones end first, so the mean of those that have ended is too low. Tasks that have outlasted it are counted as ending now, or as lasting as long again.
- **Whether a lane that is off its share will get there.** It keeps its present slots, or gets its due.
- **Whether a job that waits for another will start** in time to compete.

The middle is given if the worst guess is within 1.5 times the best, plus 3 s. A task's work is the time from its grant to its result, times its mean speed. The charge would not do: a task of a millisecond holds its slot for much longer than it is charged.

## Measured

`TimeLeftStoriesTest` asks once a second on 16 simulated slots, one seed. The error is the worst of any answer, as a part of the true time left plus 10 s.

| The job | Error before | Error now | Answered, before and now |
| --- | --- | --- | --- |
| Alone | 19% | 10% | 92%, 92% |
| Has tasks of uneven length | 81% | 13% | 95%, 71% |
| Has a first task that ends at once | 92% | 17% | 98%, 73% |
| Shares its lane with a job of longer tasks | 923% | 4% | 90%, 90% |
| Is overtaken by an urgent job | 292% | 5% | 54%, 95% |
| Runs beside two lanes that end | 143% | 6% | 98%, 97% |
| Is slowed by a lane that soon ends | 259% | 18% | 98%, 97% |
| Runs beside a lane that is kept fed | 29% | 14% | 97%, 97% |
| Runs under a limit, beside a lane that ends | 0% | 29% | 97%, 97% |
| Has brief tasks under a limit | 0% | 9% | 96%, 96% |

Limited jobs got worse. They do keep their slots, but the worst guess allows that they might not.

One wrong guess: the slots in use at one instant were taken for the pool's rate. Just after a loan is called they dip, and the answer was 33% late. The guess by dues now uses the sum of the dues.
