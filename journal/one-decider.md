# One decider for each lane

Written as the work goes on.
