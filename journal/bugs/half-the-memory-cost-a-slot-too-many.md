# Half of a peer's memory cost a slot too many (day-6 of 0.9.0)

A model tester of a day's work found it. 4,096 MiB of 8,192 took four slots of six.

**Cause.** `Shape.slotsOn` rounded a slot's memory down, and then rounded the quotient up.

**Fix.** It multiplies first, and rounds once.

**Cost.** No level guards it. During a roll, two releases can differ by one slot for such a task, so its start there can be late. That follows from reading, and no roll was run for it.

**Test.** `ShapeTest.aTaskTakesTheSlotsOfItsMemoryAndNoMore`.
