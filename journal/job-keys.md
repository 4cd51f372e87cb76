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
