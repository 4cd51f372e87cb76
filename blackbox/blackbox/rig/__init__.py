"""Real peers on this machine, and the faults that can be done to them."""
