# A gateway's error failed a call that was stored (calls-14)

**Found by.** A model tester of the clients.

**How it showed.** A proxy answered a stored submission with a 502 whose `error` was text. `submit` raised `AttributeError`, and a future failed while its call ran.

**Cause.** The client took any JSON object for a peer's, and the tracker took any exception for a refusal.

**Fix.** An error that is not in a peer's form, or has a code that no peer gives with that status, counts as no reply. The task stays in doubt and is sent again.

**Test.** `BehindAGatewayTest` in `test_calls_in_doubt.py`.
