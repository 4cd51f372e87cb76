package dev.allot.node.exec;

import dev.allot.node.exec.linux.Account;
import dev.allot.node.exec.linux.CallList;
import dev.allot.node.exec.linux.Syscall;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Whom a task runs as.
 *
 * @param madeUp it is a lane's own identity, which the host has no entry for
 * @param shared every lane has it, so closing its files to other accounts keeps no teams apart
 */
record TaskUser(Account account, boolean madeUp, boolean shared) {
  static final int ROOT_UID = 0;
  static final int PEER_UID = peerUid();
  static final boolean PEER_IS_ROOT = PEER_UID == ROOT_UID;

  private static final int CAPABILITY_VERSION_3 = 0x20080522;

  private static int peerUid() {
    try {
      return (int) Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether some task of this peer could run under the number. */
  static boolean mayBe(int uid) {
    return PEER_IS_ROOT ? uid != ROOT_UID : uid == PEER_UID;
  }

  /** Adds the calls by which a process becomes this user, and gives up every capability. */
  void become(CallList list) {
    if (PEER_IS_ROOT) {
      int[] groups = account.groups().stream().mapToInt(Integer::intValue).toArray();
      String what = "cannot become " + account.name();
      list.call(Syscall.SETGROUPS, groups.length, list.integers(groups)).require(what);
      list.call(Syscall.SETRESGID, account.gid(), account.gid(), account.gid()).require(what);
      list.call(Syscall.SETRESUID, account.uid(), account.uid(), account.uid()).require(what);
    }
    list.call(Syscall.CAPSET, list.integers(CAPABILITY_VERSION_3, 0), list.words(0, 0, 0))
        .require("capset");
    list.call(Syscall.UMASK, shared ? 0022 : 0027);
  }
}
