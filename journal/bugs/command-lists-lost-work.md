# Command lists succeeded with their work killed, or done in the wrong folder (users-4)

**Found by.** A model tester of the clients and connectors.

**How it showed.** A loop of `work &` and `pids+=($!)`, with `wait` on the line after it, exited with 0 and its work was killed. After `cd sub || { echo no; exit 1; }`, or a `cd` within an `if`, the next lines ran in the parent folder.

**Cause.** The guards knew too few forms. One saw only an `&` just before `done`. The other took any `echo` for a use of the folder, and did not look within `if` or braces.

**Fix.** Any `&` in a loop is refused unless the command goes on to `wait` or `kill`, and so is one that only messages and assignments follow. Commands are now also cut within `if` and braces, and a constant message or a complaint uses nothing. `ulimit -a` and `export -p`, which only print, were refused by mistake and now run.

A check at run time, that no job is left, would catch every form. It would also fail `server & client`, which worked in 0.5.0 and means to leave the server.

**Limit.** This judges text, so it can still be misled, as by a function that starts the work.

**Test.** `JobSourcesTest`.

## A piped loop (sdk-8, recheck-gaps-2, desk-5)

A third tester found that `seq 2 | while read i; do work $i & done; wait` succeeded with its work killed. That loop is a subshell, so the `wait` has nothing to wait for. It is now refused, with the form that works. `time wait` and `while wait -n` are no longer refused. `JobSourcesTest` has the cases.

The first mend was one more pattern, and a tester got round it with a file called `$f.done`, an inner loop and braces (recheck-gaps-2). Now bash says where each subshell ends, and the rule for a whole command is applied to it.

The find's other case, `slow & quick`, succeeded with `slow` killed, and another tester met it again with `nohup ./train & sleep 1` (desk-5). We first left it, as it reads just like `serve & ask`, whose server must be killed when the task ends, and a task that waited for all its processes would hang on those. Now both are refused: any `&` needs a `wait` or `kill` after it. That also replaced the patterns for loops and messages. `JobSourcesTest` failed in six new cases before the mend.

**Cost.** `serve & ask` must become `serve & ask && kill $!`, and three cases of the test were rewritten in that way. A `wait` for only some of the work, as in `a & b & wait $!`, is taken at its word, which stayed open.

**Since then** the guards for background work have been removed, as [a task now ends when its processes have](../task-end.md).
