# A request that stored nothing let a half-sent job succeed (witness-3, witness-4, last-jobs-1)

**Found by.** A model tester of the clients' records. 0.7.0 has both.

A request enters its parts in its job's record before it stores a task. If it then fails, as for a cycle or a search for one that gets no answer, it is withdrawn.

| How it showed | Cause | Fix | Test in `LateOpeningStoriesTest` |
| --- | --- | --- | --- |
| A first try stalled for 5 s, and was repeated elsewhere. Its withdrawal then removed the part, and the job succeeded 1,000 tasks short. | It judged by its own opening that nobody else used the part. | The home removes a part only if it knows that no other request has named it. | `aWithdrawnRequestLeavesAPartThatAnotherHasNamedSince` |
| The last request of `s/2` got 400, but had closed `s/1`. The job succeeded with 1 task of 10. | Only a part of the same name counted as begun, so the request's gap was dropped too. | The tries that it closes count as well, so its tasks stay missing. | `anInvalidLastRequestDoesNotCompleteAnEarlierTry` |

A model tester of that mend found the second case again behind a takeover (last-jobs-1). The opening was repeated after its answer was lost, and by then the part was closed, so the request looked like a first one. A repeated opening now counts its last parts as begun (`norDoesOneWhoseOpeningIsRepeated`). If such a request is a job's first and is refused, its tasks stay missing too.

All three tests failed without their fixes.

**Cost.** The home keeps its note in memory, which needs no new format and holds at level 5. If its shard moves between an opening and the withdrawal, the part stays open until it is sent again or closed.
