/**
 * Agreement on views. {@link dev.allot.membership.ViewKeeper} is the way in.
 *
 * <p>A change begins as a {@code Petition}: from the {@code Watch} on a peer's neighbours, from a
 * {@code Joiner}, or from the rest of the peer. The {@code Courier} takes it to the first voter
 * that answers, whose {@code Chair} drafts a decree with its {@code Judge} and puts it to the
 * {@code Acceptor}s in an {@code Election}. The {@code ViewFeed} passes the decision on.
 *
 * <p>Safety lies in {@code Election}, {@code Acceptor}, {@code Seats}, {@code VoterDisk} and {@code
 * Draft}. Everything else only decides what is proposed, and when.
 */
package dev.allot.membership;
