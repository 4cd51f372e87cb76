# A call outlived its token (tasks-4, tasks-20, operator-11)

**Found by.** The model testers of running commands and of the operator's tools.

**How it showed.** A request whose head came before `replace-admin`, and its body after, made a new admin token and locked the operator out. A held wait
for results answered a revoked token, even with the output of a new team whose lane had the same name.

**Cause.** The head of a request was turned into lasting access.

**Fix.** `PoolCalls` keeps only a way to judge the token, and uses it on the loop before every call and again before its answer. That holds for team,
admin and operator tokens, and for calls that were queued. A pending change of lanes, tokens or cordons is judged against each charter on which it is
drafted, and applies only to that one. A submission or a cancel is judged once more just before it goes to its shards; one that is already on its way
there may still be stored.

The answer to a submission or to an admin's change is not withheld once the change is made. It tells only what the call did, and a 401, or a 503 without
`tasks`, would say that nothing was stored. A held wait still lasts until it would have answered, and then gives 401.

**Cost.** A second look-up of the token for each read.

**Test.** `EndedTokenTest`, and `ChangeStoriesTest` for pending changes.
