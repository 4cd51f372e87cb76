# `allot job tasks` ran out of memory (clients-15)

**Found by.** A model tester of the clients.

**How it showed.** Listing 10,000 cancelled tasks with a script of 30 KB gave an `OutOfMemoryError`.

**Cause.** Up to 20,000 whole tasks were held to sort them, each with its request.

**Fix.** A table's tasks are held without their requests, JSON is printed a task at a time, and sorting also stops at 80 million characters.

**Test.** `JobEndingsTest.tasksThatAreLargerThanTheHeapAreListed`.
