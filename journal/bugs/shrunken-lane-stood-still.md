# Slowed tasks stood still once their lane had shrunk (part of N45)

**Found by.** A model that ran [the black box](../black-box-for-0.7.md) before 0.7.0. Its mend was [left out](../mends-left-out-of-0.7.md).

**How it showed.** Three borrowers shared one slot. When their lane's other tasks ended, their speeds became 1, 0 and 0.

**Cause.** The lane was then within its sure share, so all three were owed full speed. A worker serves such tasks in order, and left the last ones nothing.

**Fix.** Each that is itself slowed leaves the later ones a tenth of their slots. At first tasks at full speed did so too, which slowed a lane that had never left its sure share. `WholeTaskStoriesTest` caught that.

**Test.** `FloorStoriesTest.slowedTasksKeepTheirFloorOnceTheirLaneHasShrunkToItsSureShare`.

**Cost.** The first task runs at 0.8 in that story. Tasks do not move, so they stay slow until one of them ends.
