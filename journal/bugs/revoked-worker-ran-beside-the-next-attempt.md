# A revoked worker ran on beside the next attempts (core-1 of 0.9.0)

**Found by.** A model tester of the core.

**How it showed.** A worker was cut off and then revoked. Its commands ran for 6 s beside their next attempts, and past a job's limit.

**Cause.** The decree that revoked it also removed it, while its lease still ran.

**Fix.** That decree makes it a suspect, and the usual removal follows. At first a revoked worker that was not cut off stayed for longer, since a probe found its process alive and excused it. It is no longer probed. Such a worker also no longer heard of a removal, and ran its tasks until its lease ended, which the scenario `workers-join-by-token` caught. It now asks for a new certificate as soon as a peer refuses its own, and ends at the refusal. `token revoke` also waited 6 s for such workers to confirm it, and no longer does.

**Test.** `JoinTokenStoriesTest.aRevokedWorkersCommandStandsStillBeforeItsNextAttemptBegins`.

**Cost and limits.** Its tasks start again about 15 s later. Its links are still closed at once.
