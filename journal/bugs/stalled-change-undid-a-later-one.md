# A stalled peer undid a later change (leads-9, K14, connect-10)

**Found by.** A model tester of suspected bugs. A model tester of the clients found the denied changes.

**How it showed.** A peer stopped just as `lanes apply` reached it. The command went on to another peer, and a second one paused the lane. When the first
peer woke, it applied the old file, and the pause was gone. Apart from that, after one lost reply the token commands said that a change had been refused
which their first try had made.

**Cause.** A change named nothing that it replaced, so it was drafted on whatever was newest. The clients reported the last try's refusal as the outcome.

**Fix.** Both clients read `/v1/revision` before each try, and the change applies only to that revision. On 412 they read it again. Comparing only the
part that is changed was no option: a later change that sets the old value again would not be seen. A program that names no revision is covered as far
as can be: a change is dropped once its caller has hung up. That leaves the moments in which the peer has not yet read the hang-up, or a proxy keeps the
connection open.

A refusal that follows a try in doubt is now reported as an unknown outcome, unless the revision shows that nothing has changed. The secret of a token
that such a try made is still lost, so the token must be revoked and made again. The first fix missed `token revoke`: the JDK resends a request without a body
by itself, so the client never saw the lost reply. Such a request now streams an empty body, which turns that off.

**Cost.** One more request for each change, and resends when several are made at once.

**Test.** `ChangeStoriesTest.aChangeThatWasOvertakenIsNeverApplied`, `EndedTokenTest.aPendingChangeLapsesWithItsTokenItsRevisionOrItsCaller`, and
`ChangeTest` in the Java client. The two tests that no change is left with a silent peer now allow any number of reads there, and nothing else.
