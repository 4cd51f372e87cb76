# A large array's results take minutes to list (guard-3)

**Open.** A model tester of tokens and arrays found it. On 0.9.0 such an array ended the peers first.

**How it shows.** An array has 10,000 elements with 5,000 arguments, on three peers that share four cores. After its cancel, `sacct` gave no answer in 60 s, and `job rerun` had sent 4,620 tasks after 240 s. No peer died, and another lane waited at most 2.8 s.

**Cause, by reading.** `LaneResults.tasks` expands each result's request, and sends it whole to the gateway, 2 GB in all.

No mend was tried. It has no test, as it is a matter of speed.
