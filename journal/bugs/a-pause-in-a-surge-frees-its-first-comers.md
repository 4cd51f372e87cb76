# A pause in a surge frees its first comers (parts-1 of 0.9.0)

**Open.** A model tester of shares found it, on real peers.

**How it shows.** Sixteen teams reach an idle pool with commands that sleep. If none comes for 2.5 s, the first two take the pool. One ended 12% over its share of 200 s, against 0.3% with no pause.

**Cause.** `Rushes.mostSlots` lets go after 1.2 s with no new rush, and never holds those lanes again. Slowing takes nothing from a sleep.

**What was tried.** The tester let a surge outlast a pause of 5 s and double its limit each 8 s, and began a lone backlog at two sure shares. The script then held. But in the simulator a surge used 62% of the slots in its first 20 s, against 76%, and a lone burst no longer borrows at once. Those patches are not in the code.

**Test.** `SmallTeamsStoriesTest.soTheyDoIfTheOthersComeAfterAPause`.
