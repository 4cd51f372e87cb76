# Reads that a crowd repeats

**Problem.** Submissions were admitted by weight, but reads were not. In 0.6.0, a team that polled from 1,000 clients raised another's p99 start wait from 13 ms to between 0.5 and 2.7 s, with twelve peers on four cores.

## Options

These three were reasoned about, and not built.

- **A rate of reads for each token, by weight.** It would also slow one client that pages through 500,000 results on an idle pool, where nobody gains by that.
- **Fewer calls at once for each token.** Four calls to a dead shard would then hold up all of a team's reads for seconds. And 1,000 clients on nine gateways seldom overlap until the owners are already swamped.
- **A cache.** An answer a second old can say that a job has succeeded after it was extended.

**We chose to pace questions, and not tokens.** What marks polling is that the same token asks for the same URL. Such a question may be in progress for a twentieth of the time. Those who ask meanwhile share the next call, which begins after all have asked, so no answer is old.

## What went wrong first

- A call was charged as it ended, so several began whenever the rest ran out: 212 calls where 150 were meant. It now pays the most in advance, and is refunded.
- Sharing alone made things worse. With three peers on a crowded machine, the pollers got five times as many lists of 1,000 jobs, and the others' median wait rose from 319 ms to 1,311. The one HTTP thread was writing over 400 copies a second. Copies of a long answer now go out 20 ms apart.

## Result

On [separate machines](separate-machines.md), polls of tasks or of the status did not raise the others' p99. Polls of the list of jobs raised it from about 90 ms to 230, and in one lane to 894, which was the fault of pacing that the same run found. The target is twice the healthy p99. That run had no control without this change.

Different questions are still limited only to 64 at once for each token, and not by weight.

## One client is no crowd

The benchmark of the interfaces read one task 500 times in a row, on an idle pool. In one run of three its median was 18 ms, where 0.6.0 had 1.0 to 1.5: the client had used up its twentieth. The benchmark was then changed to read different tasks, which hid this. A call that overlaps no other request for the same URL is now free.
