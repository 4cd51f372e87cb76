# Built, and not merged yet

These changes are in the history and not in the tree. To take one up, run `git cherry-pick BASE..TIP` and `formats/rewrite`. The journal entry that is named comes with it, and says what works, what is next, and what the changelog needs. The first three were built apart, so expect conflicts between them.

| Change | Base | Tip | Its entry | What holds it back |
| --- | --- | --- | --- | --- |
| A stable peer that is away keeps its copies, and an empty one fills sooner | `5b3a39339` | `38f8c105f` | `absent-peers.md` | A model tester has tried it, but the whole of `.ci/run` has not run on it. |
| Tasks outlive their peer's restart or crash | `97c4f1b17` | `98e9a1242` | `tasks-outlive-their-peer.md` | It is off by default, does not work under the shipped unit, and keeps no task that has an image, a fork server or a step. No tester has tried it. |
| Workers join by token, and hold no pool key | `97c4f1b17` | `b00dc8e9f` | `join-tokens.md` | Most stories and the black box have not run on it, and no tester has tried it. |
| The swarm compares the lists of jobs from the index with the list by name | `4fb22c18b` | `66bf1949f` | | Only seeds 1 to 215 have run with it. |
