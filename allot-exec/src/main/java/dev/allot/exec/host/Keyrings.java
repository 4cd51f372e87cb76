package dev.allot.exec.host;

import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Syscall;

/**
 * Keeps tasks' kernel keys apart. A session keyring passes to every child, whatever its account,
 * and systemd gives the whole service one. Where these calls are forbidden, tasks have no keys.
 */
public final class Keyrings {
  private static final int JOIN_SESSION_KEYRING = 1;
  private static final int LINK = 8;
  private static final int RESTRICT_KEYRING = 29;
  private static final int SESSION = -3;
  private static final int USER = -4;

  private Keyrings() {}

  /** Leaves the peer's for one that takes no keys, which a task keeps if its quota is used up. */
  public static void leavePeers(CallList list) {
    CallList.Label done = new CallList.Label();
    list.call(Syscall.KEYCTL, JOIN_SESSION_KEYRING).ifLess(done);
    list.call(Syscall.KEYCTL, RESTRICT_KEYRING, SESSION);
    list.mark(done);
  }

  /** Comes before the change of account, as only root's quota has room for a burst of tasks. */
  public static void beginSession(CallList list) {
    list.call(Syscall.KEYCTL, JOIN_SESSION_KEYRING);
  }

  /** As a login does. Without it, an account cannot read the keys that it gives its own keyring. */
  public static void linkUsers(CallList list) {
    list.call(Syscall.KEYCTL, LINK, USER, SESSION);
  }
}
