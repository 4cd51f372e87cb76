# What is submitted, stored and launched

## One request could quarantine a shard

A task with a variable whose name had 20,000 Japanese characters, posted as UTF-16, was accepted and could not be read again. Jackson limits a name to 50,000 units, and only when it reads. Its JSON parser for UTF-16 counts characters, and its CBOR parser counts bytes, of which there were 60,000.

| Option | Verdict |
| --- | --- |
| Accept only UTF-8 bodies | Not taken. It closes this one way in, leaves stuck folders stuck, and refuses files that Windows PowerShell saves, which work today. |
| Decode each row after encoding it, and refuse on failure | Not taken. It doubles the codec's work for every task, and also leaves stuck folders stuck. |
| Lift the limits on names and strings wherever allot reads what it wrote | Taken. It ends the whole kind: the codec can read whatever it can write. Sizes are bounded where input comes in, by `StrictJson` and `TaskRules`. |
| Bound a variable's name at 4,096 characters | Also taken, because other people's JSON readers have the same default, and a task's request is shown again if it fails. |

A pool of 0.6.0 was brought to the quarantine on three real peers, killed, and started on the new code. All 64 shards served, and the task ran and succeeded.

## The split

`TaskRequest` had 33 components, and was the HTTP body, the stored row, the message to the worker and the launch. Rows are stored by position, so no field could leave the public interface. GPUs reached the executor as a variable that the worker had added to the request, and a field that was forgotten in the digest would have made different tasks duplicates.

| Option | Verdict |
| --- | --- |
| A second flat record with the old positions | Not built. It needs no migration, but every retired field stays as a dead column, and a new field is written in five places. |
| Rewrite every row at the upgrade | Not built. A shard may hold millions, and its replicas and undo records hold the same bytes. |
| A nested `TaskSpec`, with the old layout frozen in `FlatRequest` and `FlatResult` and converted as it is read | Taken. |

`TaskSpec` has four groups: the process, its resources, its policy and its ties to jobs. A `Runner.Launch` takes the process and the policy whole, and adds what the worker granted. `TaskSpecTest` sets each component of `TaskRequest` in turn, and requires that it comes back from storage and changes the digest.

Digests are stored, so `TaskDigest` keeps the arithmetic of format 1. `FormatTest` resends tasks to the pinned disks of all four released formats, and they are duplicates.

The specification first lay in the package `task`, which made a circle with `env`, as `Runner.Launch` needs it. It has a package of its own for that reason. The cost in CPU was not measured. A row is a few bytes longer, for the five arrays' brackets.
