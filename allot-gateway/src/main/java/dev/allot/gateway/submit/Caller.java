package dev.allot.gateway.submit;

import dev.allot.api.Sender;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What the peer has found out about whoever sends tasks. No part of it is a client's word.
 *
 * @param sender whose the tasks are, unless they repeat another's
 * @param admin whether it may name any first sender. A job's token never may.
 * @param visible the lane or group whose jobs the tasks may name
 * @param tokenHash that of the token on which its jobs' tokens depend
 * @param sealed whether the task at a place came with sealed values, which prove its first sender
 * @param reruns whether the pool itself has read the tasks from their results
 * @param times is told where the submission's time went
 */
public record Caller(
    @Nullable Sender sender,
    boolean admin,
    String visible,
    String tokenHash,
    IntPredicate sealed,
    boolean reruns,
    @Nullable SubmitTimes times) {
  public static final Caller ADMIN = admin("");

  /** For a pool that checks no tokens, as a simulated one. */
  public static final Caller ANONYMOUS = ADMIN.narrowedTo(null, "");

  public static Caller admin(String tokenHash) {
    return new Caller(Sender.ADMIN, true, "", tokenHash, _ -> false, false, null);
  }

  public static Caller orAnonymous(@Nullable Caller caller) {
    return caller == null ? ANONYMOUS : caller;
  }

  public Caller narrowedTo(@Nullable Sender team, String subtree) {
    return new Caller(team, false, subtree, tokenHash, sealed, reruns, times);
  }

  public Caller withSealsAt(IntPredicate places) {
    return new Caller(sender, admin, visible, tokenHash, places, reruns, times);
  }

  public Caller rerunning() {
    return new Caller(sender, admin, visible, tokenHash, sealed, true, times);
  }

  public Caller timedBy(SubmitTimes watch) {
    return new Caller(sender, admin, visible, tokenHash, sealed, reruns, watch);
  }
}
