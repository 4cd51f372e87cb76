# Notices waited while their home's owner had no program (Q45 of 0.9.0)

It was known from reading, and a story showed it.

**Cause.** Only the owner of a job's home ran `--notify-program`. A peer that was started without the option held up the notices of every shard that it owned.

**Fix.** Such an owner asks the stable peers in turn (`NoticeRelay`), from level 8. If none has a program the notice stays, and those tries do not count toward the five days after which a refused one is dropped.

**Not chosen.** Moving the shard to a peer that has the program would need the view to say who has one, and the planner to care.

**Test.** `JobNoticeStoriesTest.aPeerThatHasTheProgramSendsTheNoticesOfAnOwnerThatLacksIt`, which was expected to fail. On three real peers, of which two had lost the option, all 12 jobs were told of, against 5 with 0.9.0. That is one run each.

**Cost.** A silent peer delays such a notice by 40 s. A new job that asks for notices is still refused aloud by an owner with no program, as the pool may have none at all.
