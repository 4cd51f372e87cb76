# The lane preview told a team of other teams' lanes

**Found by.** A model tester of running commands, as a lead beside tasks-20.

**How it showed.** A team previewed `{"b": {"weight": 1, "shards": 3}}`, and got "b: shards is 4" only if `b` existed.

**Cause.** The whole file was tried against the tree, and only a successful answer was cut down to the team's part.

**Fix.** The file is checked by itself, and then only the team's part is tried against the tree.

**Test.** `TokenStoriesTest.aPreviewTellsATeamNothingOfOtherLanes`.
