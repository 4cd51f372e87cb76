# Small lanes with long tasks

All figures are simulated.

**Problem.** On its own seed, `larkspur-400.json` put a lane due 4.5 slots 8.6% over its share, where the ideal scheduler was 1.0% off. Its tasks last up to ten minutes.

We first took it for a regression from [the brake](brake.md), as the same seed had given 0.3% before. It was luck: 0.2.0 gave 5.9% in one of ten seeds. Our second guess, the rush at the start, was wrong too.

A trace showed the cause. With five tasks running and a target of 5.9, a holder whose own part had a whole slot free started a sixth. All six were long, and the lane stayed a third over its rate for 160 s. That happened twice in the window.
[The rule](fair-order.md#old-debt-is-an-error-too) that only the holder furthest behind rounds *up* did not apply, as this holder had not rounded at all.

## Options

One run has only six such lanes, so we wrote `small-lanes.json`, which has 80. Errors are of each lane over ten minutes.

| Design | Seeds | RMS | Lanes over 3% | Over 5% | Worst lane of a run: median, most |
| --- | --- | --- | --- | --- | --- |
| Each holder takes the whole slots of its part (`13670f9`) | 40 | 0.95% | 63 | 7 | 3.7, 9.0% |
| The lane's count moves a holder's target by up to 1 slot (`0f16d27`) | 40 | 0.84% | 42 | 6 | 3.3, 14.4% |
| By up to 1.5 | 40 | 0.83% | 36 | 7 | 3.2, 7.3% |
| By up to 1, and a slot past the rounded-up rate costs two deposits more (`7e2f244`) | 40 | 0.78% | 24 | 5 | 2.9, 7.0% |
| **By up to 1.5, and one deposit more** (`20e6572`) | 40 | 0.75% | 36 | 3 | 3.2, 6.8% |
| The ideal central scheduler | 40 | | | | 2.9, 9.6% |
| The first row | 16 | 0.94% | 23 | 5 | 3.8, 9.0% |
| The first row, remembering 240 slot-seconds of debt and not 90 (`0f16d27`) | 16 | 1.02% | 30 | 8 | 4.4, 9.3% |

Remembering more debt was our first idea for a fix, and did not help: a window that opens on a large debt is as far under as the last was over.

The two designs with a higher price are within noise of each other. We took the milder, which did better on `big-peers` (RMS 0.55% against 0.75%, 8 seeds).
The median of the worst error went from 1.6 to 1.1% on `main-job` (8 seeds), and from 1.2 to 1.3% on `stale-demand` (4 seeds), where the lane's count is 2 s old. `bursts` did not move.

## What is left

About one such lane in a thousand is still over 5% off, and the ideal scheduler has that tail too. A lane due 4.2 slots must sometimes run five tasks, and if none ends for three minutes, nothing but preemption would help.
Two holders can also start at once, before they hear of each other.

We found no short test that tells the designs apart: one lane in ten minutes started a sixth task five times before, and twice after. The workload is the check.
