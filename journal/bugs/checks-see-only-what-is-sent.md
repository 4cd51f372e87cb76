# Some mistakes in a command pass as successes (N25, open)

**Found by** the models that built [placeholders](../placeholders.md) and [input for other tools](../input-for-other-tools.md).

| How it shows | Cause | Expected failure in `test_open_bugs.py` |
| --- | --- | --- |
| `jq {}` gets the item in place of its braces. | They look just like the placeholder. | `test_the_braces_of_jq_are_not_taken_for_the_item` |
| A script on shared storage finds `SLURM_ARRAY_TASK_ID` empty. | `submit` checks only the text that it sends. | `test_a_stored_script_does_not_succeed_without_its_index` |
| A process that outlives the main one fails unseen. | A task has its main process's exit code. | `test_a_leftover_that_fails_fails_its_task` |

**Fix.** None was built.
