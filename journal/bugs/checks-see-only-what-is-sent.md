# Some mistakes in a command passed as successes (N25)

**Found by** the models that built [placeholders](../placeholders.md) and [input for other tools](../input-for-other-tools.md).

| How it showed | Cause | Fix | Test in `test_open_bugs.py` |
| --- | --- | --- | --- |
| `jq {}` got the item in place of its braces. | They look just like the placeholder. | Braces in the filter of `jq` or `yq` are refused unless `--placeholder` is given, as those of `find` are. `jq . {}` is still taken. | `test_the_braces_of_jq_are_not_taken_for_the_item` |
| A script on shared storage found `SLURM_ARRAY_TASK_ID` empty. | `submit` checked only the text that it sent. | It also reads the shell script that the command runs, if it sees that file. | `test_a_stored_script_does_not_succeed_without_its_index` |

Both tests were expected failures. Another program's bare braces still look like the item, and a script that only the peers see is not read. They fail at 91a3c143.

**Still open: a script that asks whether the variable is set** gets only a warning. The second test's script first asked, and was changed so that it passed. That script is back as an expected failure, `test_nor_does_one_that_asks_whether_it_has_an_index`. We tried refusing such scripts too, by dropping `isGuarded`. Six cases of `OtherToolsTest` then failed, all of them sound scripts such as `[ -n "$PBS_O_WORKDIR" ] && cd $PBS_O_WORKDIR`. Only running the script tells which branch it takes, and a rule for this one test's spelling would mend nothing else.

**Still open: a leftover that fails.** A task has its main process's exit code, and `test_a_leftover_that_fails_fails_its_task` is expected to fail. The peer does reap leftovers, so we tried the rule that their codes count, on a small reaper. It cannot tell failed work from a helper that was told to go. After `eval $(ssh-agent); ssh-agent -k`, the agent exits with 2, just as `(sleep 0.2; exit 2) &` does. The rule would fail sound tasks, by the chance of which process ends first.

**A relative `--cwd` hid the script (last-calls-8).** A model tester saw `--cwd .` pass the check, which ran before that folder was located. It now runs after. `test_nor_does_one_in_a_relative_folder` failed before. That tester also got braces past the check of `jq`, behind an option with a value and in a filter of several lines. No mend of those was tried, and `test_nor_are_those_behind_an_option_with_a_value` is expected to fail.
