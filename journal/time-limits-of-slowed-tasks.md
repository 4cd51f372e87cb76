# Time limits of slowed tasks (week-3)

**The problem.** A time limit left out the time that a slowed task waited for a CPU, as a mean over its threads. Four ranks that spin at a barrier lose far more than that when they are seldom on cores together, so they failed a limit of 1.5 times what they needed alone.

**The rule.** Nothing outside a program can tell spinning from work. But there is a bound: at worst its threads take turns to wait, and each holds up all the others. So the limit leaves out the sum of their waits, up to the whole span. For one slot or one thread, and for a slowed task that finds idle cores, that changes nothing. The charge still goes by the mean, as the CPU was really used.

By that alone, a runaway that is always slowed would never end. So once the old estimate reaches the limit, the task is in overtime, and its worker treats it as guaranteed. It yields only to tasks that were guaranteed before it, and runs what is left at full speed. A runaway thus usually costs under twice its limit. If the older tasks never end, it is stopped at ten times its limit's slot-time, with a reason that says so.

**Measured, once each,** on four cores. Ranks that took 7 s alone, slowed to half speed by tasks that never end, now finish in 58 s. They pay 4.8 times as much, which is about three limits, so ranks with a much shorter step would meet the last bound. A runaway of four slots with a limit of 8 s, beside a backlog of 2 s tasks, was ended after 23 s, and paid 63 slot-seconds where it would have paid 32.

Three wishes cannot all be met: never to fail such a task, never to let it go on for ever, and never to harm a lender. The last bound gives up a little of the first, and overtime a little of the third.

| Option, none of them built | Why not |
| --- | --- |
| Count no slowed time at all | In a full pool, limits would never end, even for tasks of one thread. |
| Suspend it in overtime until it can have full speed | Free slots are refilled at once, so it could hold its memory for ever, with no result. |
| Slow wide tasks by turns of all and nothing | In its turn it needs the lenders' cores too. |
| Run it again, never slowed | That breaks the promise of one start, and it may be wider than its lane's sure share. |
