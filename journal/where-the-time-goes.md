# Where the time goes at full size

## The question

Urgent starts, the relief of slow stable peers and bulk work were built and timed in the simulator and on one machine, where a few peers saturate the cores. Neither says what a start waits for among 4,000 real workers, with real links between them. So, before more is sped up:

1. In each phase of a site's day, how far is the start wait from the least that these machines allow?
2. Are the machines computing, sending, on disk or waiting meanwhile?
3. Why are the slowest starts slow: a slow machine, more work, a fault, or waiting for others?

The smallest cluster that answers it is that of the run of 0.8.0, which also makes the two comparable: nine stable peers with four cores each, 125 machines of four cores with 32 workers each, two for the workers that join, and one for the clients.
