# Tasks shunned a sound peer for ever (files-6)

**Found by.** A model tester, whose script hung in 4 runs of 6.

**How it shows.** A peer finds the file store away for a second as the pool is founded. Its slots then idle for minutes beside waiting tasks, and `why` blames tasks that cannot be slowed.

**Cause.** A task whose launch was declined shuns that peer for 10 s, and while it heads its queue the whole queue does. Those 10 s counted from the task's last grant. By reading, each grant to a full peer was given back and began them anew, and those peers' answers were the cause that `why` gave.

**Wrong guesses.** A stale fit in the decider, and a refusal that stayed in the view. A story in which the peer already knew of the outage passed, as it then gives tasks back before they are attempts. Only a launch that meets the outage shows it. Five runs on real peers of 0.8.0 did not hang, though three logged the outage.

**Fix.** The 10 s count from the attempt itself. A task does not shun a peer for an outage of the store in its first three attempts, as the peer itself takes no such task until the store is back.

**What stays.** A peer that failed a task for another reason, such as a full disk, is still shunned for those 10 s. One that could not launch commands is set aside for up to a minute.

**Tests.** In `ReturningRoomStoriesTest`, 8 of 9 outages left tasks waiting 60 s later. Now all run within 3 s.
