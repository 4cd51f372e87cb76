# Jobs that are safe to send again

**The problem.** Sending a million tasks takes long enough to be interrupted, and the user's only sensible move is to run
the same command again.

**Options, only reasoned about.** A progress file on the client is lost with the client, and can be ahead of or behind
the pool. Keys from each task's contents survive edits to the file, but two equal lines become one task, and counting
repeats takes memory. Keys from the job's name and the task's place need no state at all; an edit in the middle of a file
shifts them, which the pool reports as a conflict.

**Chosen:** name and place. A job with no name is named by a hash of its tasks, so the default is safe as well. The cost
is that repeating a command on purpose runs nothing; it says so, and asks for a new name. The source is read twice, the
first time to check and hash it, so a pipe is first copied to a temporary file.

**Measured** on 4 real peers, on a 32-core VM at a load of about 300, with tasks that no peer fitted so that none ran.
`--array 0-999999` was interrupted at 110,000 tasks. The same command then took 57 s and 149 MiB resident, reported
110,000 as accepted earlier, and the pool counted exactly 1,000,000. Cancelling them took 18 s.

**A line is data.** `xargs -I{} sh -c 'gzip {}'` runs a file name as code. Quoting the line for a shell would be wrong for
every other program, so `{}` inside an argument that looks like a script is refused, and the line is offered in a variable.

**A refusal speaks for one request.** If one try's reply was lost and the next is refused, the task may still be stored.
Both clients keep such a task `unknown`. `HttpURLConnection` can resend a POST unseen, which would hide the lost try, so
the Java client uses its streaming mode, which never does.

## What 0.4.0 changed

**Naming a job by its contents was wrong.** A nightly build sends the same command after its files have changed. It ran nothing and reported success. A job
with no name now gets a random one, and an interrupted `submit` prints it. The hash remains for a file whose tasks all bring keys, as those say what is the same.

**A conflict came too late.** After lines a, c, the file a, b, c conflicted at its second key, while the same batch stored c under the third.

| option | outcome |
| --- | --- |
| Keys from the lines | b alone would run. But keys that programs read would change, and a job begun under 0.3.0 would run whole again. |
| Send first as many tasks as the job has, and stop at a conflict | Needs no new call, but is wrong if the last try left holes, or if other tasks share the name. |
| **Compare all keys first** (`POST /v1/conflicts`) | Chosen. Exact, unless two people send different files under one name at once. A known job is read by the pool twice. |

**Spaces around a line** stay, as a file's name may have them and arguments must arrive unchanged. `submit` points them out, and `--trim` drops them.
An empty file stays an error: it is what a failed `find` leaves.
