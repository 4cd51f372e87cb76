# A step's ranks got different input (fronts-9)

**Found by.** A model tester of the clients.

**How it showed.** In `{ read header; srun -n2 cat; } <file`, rank 0 got the rest of the file, and rank 1 all of it.

**Cause.** The other ranks opened the file anew, to have offsets of their own, and so began at 0.

**Fix.** They seek to where the step's input stood. Feeding a file through pipes, as other input is, would stall all ranks once one of them does not read.

**Test.** `test_steps.py`, `test_every_rank_gets_what_is_left_of_a_file`.
