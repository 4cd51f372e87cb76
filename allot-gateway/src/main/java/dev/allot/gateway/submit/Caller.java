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
 * @param proven whether a seal or a stored row vouches for the first sender of the task at a place
 */
public record Caller(
    @Nullable Sender sender, boolean admin, String visible, String tokenHash, IntPredicate proven) {
  public static final Caller ADMIN = admin("");

  /** For a pool that checks no tokens, as a simulated one. */
  public static final Caller ANONYMOUS = ADMIN.narrowedTo(null, "");

  public static Caller admin(String tokenHash) {
    return new Caller(Sender.ADMIN, true, "", tokenHash, _ -> false);
  }

  public static Caller orAnonymous(@Nullable Caller caller) {
    return caller == null ? ANONYMOUS : caller;
  }

  public Caller narrowedTo(@Nullable Sender team, String subtree) {
    return new Caller(team, false, subtree, tokenHash, proven);
  }

  public Caller proving(IntPredicate places) {
    return new Caller(sender, admin, visible, tokenHash, places);
  }
}
