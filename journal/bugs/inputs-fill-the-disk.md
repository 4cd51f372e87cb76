# One lane's inputs filled the peers' disks (tenants-3)

**Found by.** A model tester of the guards between teams.

**How it showed.** Four tasks on each peer, each with inputs that fitted the cache, left no free space. Every lane was then refused.

**Cause.** Each task was compared with the cache's size alone.

**Fix.** `InputSpace` reserves the space before a byte is written, above the floor that images keep too. A task waits for room for 10 s times its attempt, and then goes back to its queue, so its 200 attempts last for two days. Small inputs never wait. Inputs that the disk could never hold fail at once.

**Cost.** A task that waits for room holds its slot, and is charged.

**Test.** `TaskInputsTest.inputsWaitForRoomOnTheDisk`.
