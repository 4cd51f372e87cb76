# Time limits of slowed tasks (week-3)

**The problem.** A time limit left out the time that a slowed task waited for a CPU, as a mean over its threads. Four ranks that spin at a barrier lose far more than that when they are seldom on cores together, so they failed a limit of 1.5 times what they needed alone.

**The rule.** Nothing outside a program can tell spinning from work. But there is a bound: at worst its threads take turns to wait, and each holds up all the others. So the limit leaves out the sum of their waits, up to the whole span. For one slot or one thread, and for a slowed task that finds idle cores, that changes nothing. The charge still goes by the mean, as the CPU was really used.

By that alone, a runaway that is always slowed would never end. So it is stopped at ten times its limit's slot-time, with a reason that says so.

**Measured once,** on four cores. Ranks that took 7 s alone, slowed to half speed by tasks that never end, now finish in 58 s. They pay 4.8 times as much, which is about three limits, so ranks with a much shorter step would meet the last bound.

Three wishes cannot all be met: never to fail such a task, never to let it go on for ever, and never to harm a lender. We give up a little of the first.

## Overtime, which lost

At first, a task that had used its limit's slot-time counted as guaranteed, and ran the rest at full speed. A runaway then cost two limits and not ten. But a borrower that cannot be slowed keeps lenders out for as long as its limit, which may be hours, and anyone could have that by naming a short one. Model testers ran a runaway of four slots on a peer of four, beside a team of equal weight.

| Design | The other team, with two tasks at a time | With a backlog | The runaway |
| --- | --- | --- | --- |
| Guaranteed in overtime | Waited 13.6 s under a limit of 15 s, against 0.6 s on 0.8.0 | Had 1% of the pool for 10 s, and was repaid later. In the simulator, with a limit of a minute, it had nothing for 30 s on end. | Ended after two limits |
| Turns of the highest and the least weight, as far as its lane pays | Did not wait | Had its half | Never had full speed, as a lane within its sure share is guaranteed |
| The same, but guaranteed in its turn | Lost 3 s once | Had its half | Had one turn. Between turns it still got what the others left, so it never saved up another. |
| **No overtime** | Does not wait | Has its half | Ends after ten limits |

The turns were judged in the simulator, and are in the commit "Free the slot of a signalled command at once, and try turns in overtime". Suspending the task between turns would make them work, but lenders would then wait at every turn. Their shares are a promise, so no task is now made faster for the sake of its limit.

| Option, none of them built | Why not |
| --- | --- |
| Count no slowed time at all | In a full pool, limits would never end, even for tasks of one thread. |
| Suspend it in overtime until it can have full speed | Free slots are refilled at once, so it could hold its memory for ever, with no result. |
| Slow wide tasks by turns of all and nothing | In its turn it needs the lenders' cores too. |
| Run it again, never slowed | That breaks the promise of one start, and it may be wider than its lane's sure share. |

## Threads in lock step

These details held when the manual was shortened for 0.9.0.

`--time-limit` leaves out the time for which a task is suspended, or is slowed and waits for a CPU. Threads that work in lock step, as MPI ranks do, all lose what any one of them does. So for a task of several slots, the limit leaves out every moment in which one of them may have waited. It is charged for all that it uses, up to a bound.

- It does not count exactly how long a task of many processes waits for a CPU. So the time that a slowed task loses is an estimate, and one that works in bursts can gain up to 5% on a time limit of ten minutes, and more on a short one.
