# Fresh fault seeds for 0.9.0

Kept copies, restarts, join tokens, tasks on several machines, resting lanes, shared commits and the window of claims had met only the 2,150 seeds of CI. Any change of timing draws those anew, so a failure of one seed in a thousand would refuse most changes. These runs took seeds from 700,000 on, and one in ten from 1,000,001,000 on, which have tasks on several machines.

## A second attempt that was asked to be the first

Seeds 700767, 701559, 701951 and 702023 failed with "did not outlast a brief silence". The checker was wrong. `LongRuns` kills a peer up to three times in a row, and noted only before the first kill which runs were too young to be kept. In each seed a task started between two kills, and was rightly lost after 7 to 360 ms. A later restart found its second attempt running, and demanded a result from attempt 1.

The check now notes which attempt runs at each fault, and demands the result from that one. That is stricter, too: a task that had once been cut short was never judged again.
