/**
 * Agreement on views. {@link dev.allot.membership.ViewKeeper} is the way in.
 *
 * <p>A change begins as a {@code Petition}: from the {@code Heartbeats} to a peer's neighbours,
 * from a {@code Joiner}, or from the rest of the peer. The {@code PetitionForwarder} takes it to
 * the first voter that answers, whose {@code Proposer} drafts a decree with its {@code
 * SuspicionPolicy} and puts it to the {@code Acceptor}s in a {@code PaxosRound}. The {@code
 * ViewFeed} passes the decision on.
 *
 * <p>Safety lies in {@code PaxosRound}, {@code Acceptor}, {@code Quorums}, {@code VoterDisk} and
 * {@code ViewDraft}. Everything else only decides what is proposed, and when.
 */
package dev.allot.membership;
