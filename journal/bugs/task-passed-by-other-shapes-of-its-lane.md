# A task never started behind other shapes of its lane (fair-2)

**Found by.** A model tester of shares, on real peers.

**How it showed.** A task of 8 GPUs and priority 10 had not started after 100 s, while about 90 of its lane's tasks of 2 GPUs passed it. We then tried twelve pairs of shapes in the simulator, and nine failed. In three of them the task that starved was the smaller one.

**Cause.** Only a task with more slots, or with several devices against one, could have its lane make way. Beside that, a wide shape kept the room that it freed without regard to its own lane's order, and any shape could replace the lane's reservation on a peer.

**Fix.** A shape outweighs another if it needs more slots, or more devices of some kind. A shape also goes first if it has a higher priority, or if wide tasks have passed it for 20 s. Later shapes then leave it the room that they free, and neither keep nor reserve a peer that it needs. Only a later shape makes way for an earlier one, so two that outweigh each other cannot both wait.

**What failed.** At first a shape went first only after it had been passed, and until its grant. A task of 4 slots and 1 GPU then still starved behind tasks of 1 slot and 8 GPUs. Both were granted the same devices at once, one by an offer and one by a price. The worker refused the second, which had by then lost its place.

**Test.** `PassedTaskStoriesTest.aTaskStartsBehindItsLanesBacklog`.

**Cost.** A lane of wide tasks gives up gathered room for its own small task, and may have to gather it again.
