# A large array was slow to cancel and to list (guard-3)

**Mended in part.** A model tester of tokens and arrays found it. On 0.9.0 such an array ended the peers first.

**How it showed.** An array has 10,000 elements with 5,000 arguments, on three peers that share four cores. Its cancel took 11 to 41 s, `sacct` then gave no answer in 60 s, and `job rerun` had sent 4,620 tasks after 240 s.

**Cause.** A cancel was answered early only after 10 s. A listing sent each result's whole request, 2 GB in all.

**Fix.** A cancel that takes over 3 s marks the rest never to start, and is answered. A listing can be `brief`, without requests, as those of the Slurm commands and of the command line's tables now are. That needs level 8. In one run on three crowded cores, the last result was recorded after 14 s, and `sacct` took 6 s.

**What failed.** Four times as many results for each copy of the arguments would have made the cancel write a quarter as much. But a reader of the feed gets whole blocks, and a story that bounds its page failed.

**What is left.** A rerun, and a listing as JSON, still carry each request. For 2,000 elements that took 20 and 8 s, and another lane waited at most 0.3 s. They have no test, as it is a matter of speed.

**Test.** `ArrayStoriesTest.aBriefListingOfTheirResultsLeavesTheArgumentsOut`, which fails without the fix. The earlier answer has none.
