package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * Who submitted a task. The peer that takes the task in sets it from the token.
 *
 * @param name the token's
 * @param account the Unix account that the token's tasks run under
 */
public record Sender(String name, @Nullable String account) {
  /** What the audit log calls the holder of the pool key. */
  public static final String OPERATOR = "(operator)";

  /** The admin's token and the operator's. */
  public static final Sender ADMIN = new Sender("(admin)", null);

  /**
   * Whether it may run commands inside a task, and so read the task's secrets. Tokens with no
   * account are not one person, though their tasks share a lane's identity.
   */
  public boolean mayEnterTaskOf(@Nullable Sender owner) {
    return equals(ADMIN)
        || equals(owner)
        || (owner != null && account != null && account.equals(owner.account));
  }
}
