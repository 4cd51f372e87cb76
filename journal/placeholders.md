# One rule for placeholders

**The problem.** Each source of tasks had its own rule for `{}`. Model testers showed wrong answers that ended in success (user-2, public-5).

| Source in 0.6.0 | In the command | In code | In `--env` and `--cwd` |
| --- | --- | --- | --- |
| `--array` | Replaced | Replaced, so `'loss={}'.format(x)` printed `loss=1` | Kept, so all tasks got one value |
| `--each-line` | Replaced | Refused, with no way to write plain braces | Kept |
| `--json-lines` | Kept | Kept | Kept |

**Chosen.** The placeholder is replaced in what was typed on the command line, and never in what was read from a file or from the caller's variables. `Placeholder.fill` is the only code that replaces it. `--placeholder` names another text.

**Braces in code.** These options were reasoned about, and not built.

| Option | Outcome |
| --- | --- |
| Refuse every `{}` in code | It is safe, but breaks `--array 1-9 -- sh -c 'run {} > out-{}'`, which the manual of 0.6.0 allows and which is right. |
| Leave `{}` in code alone | That same command would run nine equal tasks, in silence. |
| An escape, such as `{{}}` | It has a meaning in Python's format strings, and users would have to edit the code that they paste. |
| Only warn | The job would still run, and `find -exec rm {}` would remove a file that is named like the index. |
| **Refuse where the braces have a known owner, and warn in other code** | Chosen. Naming the placeholder ends both, as the user has then said what is meant. |

The list of owners is a guess from text, as no fact could be recorded here. But it only chooses between a refusal and a warning, so code is not changed in silence when it misses. A line is still never pasted into code, whatever the placeholder, since a file's name could then do anything.

**Files.** The old check asked only whether `--stdout` held `{}`. It missed a line that occurs twice and two lines of JSON that name one file, and it would have refused `--cwd run-{} --stdout log`. Now the paths themselves are compared, by hashes of 8 bytes each. That costs one more reading of a file of lines, and none for an array, whose indexes differ.

**A wrong first step.** At first a line went last unless the command itself held `{}`, as in 0.6.0. Then `--cwd {} -- make` ran `make DIR`. So a `{}` in the working folder or a variable counts too. One in `--stdout` does not, as the command cannot see it.

**Limits.** A bare `{}` that a program takes for its own, as in `jq {}`, looks just like an item. Files that a command opens itself are not compared, and links are not followed.

**Tests.** `PlaceholderTest`.

## Braces stay the item, and an array sets Slurm's index

A review proposed `{item}`, with a refusal of every bare `{}`. That would have ended the guessing, and broken every command that follows the manual, where `xargs` and GNU parallel have the same rule as we do. So the rule stands, and the list of guards is closed. The expected failure for `jq --indent 2` became a test of the rule.

No search of a script's text can tell whether it needs `SLURM_ARRAY_TASK_ID`, so `--array` now sets it. The fear was that tools would take the variable for a sign that they run under Slurm. We ran the success trials of submitit 1.5.4, dask-jobqueue 0.9.0, Parsl and Snakemake with `SLURM_ARRAY_TASK_ID=7` and no other variable of Slurm's, and all passed. batchtools was not tried. The value has no leading zeros, as a shell would read `08` as bad octal. That made an array which 0.8.0 had sent conflict with the same command. To leave the variable out of the digest would have broken the arrays that set it by `--env`, as 0.8.0 advised. To set it on the peer would have left it empty on old peers. So after a conflict the command asks whether the stored tasks are its own without the variable, and then sends the rest so.

## The mistakes that submit looks for

These details held when the manual was shortened for 0.9.0.

As in `xargs`, braces are the item even where your program would have a use for them. `submit` looks only for these common mistakes:

| If | `submit` |
| --- | --- |
| A line would be pasted into code, or into an argument with spaces, as in `sh -c 'gzip {}'` | Refuses the job. Write `sh -c 'gzip "$ALLOT_ITEM"'`. |
| Two tasks would write one `--stdout` or `--stderr` file | Refuses the job, unless you give `--append`. |
| A `{}` seems to belong to `find`, `xargs`, `parallel`, a format string or JSON | Refuses the job, unless you give `--placeholder`. |
| You wrote GNU parallel's `{.}`, `{/}`, `{//}`, `{/.}`, `{#}` or `{%}` | Refuses the job, unless you give `--placeholder`. |
| An index or position goes into other code | Warns, unless you give `--placeholder`. |
| You wrote `%a`, `%j`, `{1}`, `$(Process)` or the like, or `$ALLOT_ITEM` where no shell reads it | Warns that it stays as text, unless you give `--placeholder`. In a path, only `--placeholder {}` ends the warning. |
| A script has the placeholder, and learns its index in no other way | Warns that it stays as text. |

`--placeholder {}` says that every `{}` is the item, and that all else is plain text.
