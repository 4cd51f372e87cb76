# Root's local pool ran another program than the one on `PATH` (senders-7)

**Found by** a model tester of the clients.

**How it showed.** With a virtual environment active in a closed home, `submit --env PATH -- python3` ran the system's Python, and succeeded.

**Cause.** The owner's task runs as the owner only where the lane's identity would not do. `PoolOwner` judged that for absolute names alone, and a search of `PATH` skips a closed folder without a word.

**Fix.** It now judges each folder on the task's `PATH`, the program's name in each, a name relative to `--cwd`, and a script's interpreter. Resolving only the first word would have missed `sh -c python3` and `#!/usr/bin/env python3`.

**Test.** `TaskUsersTest.theOwnerGetsTheProgramsOnTheirPath`.

**Cost.** On root's `allot up`, every task of the admin token whose `PATH` has a closed folder runs as root, whether or not it uses that folder. No other token or pool is affected.
