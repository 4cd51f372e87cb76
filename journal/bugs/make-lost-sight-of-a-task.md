# After an outage, make took a half-made target for finished (desk-4)

**Found by.** A model tester of the clients.

**How it showed.** Make's machine lost the pool for over 30 s. The line failed, its task went on and wrote the target, and the recipe's later lines never ran. The next make said that the target was up to date.

**Cause.** A line's task was [taken back](interrupted-make-left-half-a-target.md) only on a signal, and only if the pool answered just then.

**Fix.** It is taken back whenever the wait ends before the task does. First the line writes a note into make's folder, and removes it once the task has ended and the target is set aside. If `pool.mk` finds a note, it has allot finish that work before make looks at any target, and stops if that fails. If the submission's outcome was unknown, there is no id to cancel, so make stops until the user has removed the note.

We did not give the recipe a patience of a day, as Snakemake's has. Ctrl-C in an outage would then hang, or leave the same task behind.

**Cost.** A line gives up after twice its patience. A make without `pool.mk` does not read the notes, and SIGKILL of `allot` leaves none.

**Test.** `LocalPoolTest.theNextMakeTakesBackALineThatTheLastOneLostSightOf`, in which a revoked token stands for the outage. The unknown outcome has no test.
