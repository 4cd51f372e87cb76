# A cancelled call was sent once the pool was back (calls-12)

**Found by.** A model tester of the clients.

**How it showed.** Twenty calls were made and cancelled while no request got through. All ran afterwards, their jobs succeeded, and so their followers ran.

**Cause.** The tracker resent a cancelled call that was in doubt, to learn the id to cancel. Its patient client also went on with a batch for 30 s, whatever was cancelled. A short call ended before its cancel came, and nothing else failed the job.

**Fix.** A cancel ends the tries of its batch, and abandons the job. A call in doubt is replaced by a stand-in with the same key, which runs `false`. If the pool accepts that, any late copy of the call is in conflict. If the stand-in is in conflict, the call is stored, and is cancelled by its key. A call whose resend raises is cancelled by its key too.

**What else was weighed.** Looking the key up is simpler, but "not found" says nothing of a copy that a paused peer still holds.

**Cost.** The job shows one task that the program never made. A call that the pool already had still runs until the cancel gets through. With a revoked token that cancel fails too, and is only logged.

**Tests.** The tests of cancels and of a refused resend in `test_calls_in_doubt.py`.
