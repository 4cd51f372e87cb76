package dev.allot.exec.host;

import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Syscall;
import dev.allot.exec.linux.UnixAccount;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Whom a task runs as.
 *
 * @param variables lead a person's programs to their own settings and caches
 * @param wayOut follows a refusal; empty where no other account can be had, or would be right
 */
public record TaskUser(
    UnixAccount account, Role role, Map<String, String> variables, String wayOut) {
  public static final int ROOT_UID = 0;
  public static final int PEER_UID = peerUid();
  public static final boolean PEER_IS_ROOT = PEER_UID == ROOT_UID;

  private static final int CAPABILITY_VERSION_3 = 0x20080522;

  /** CAP_CHOWN, CAP_DAC_OVERRIDE and CAP_FOWNER. What root unpacks often has another owner. */
  private static final int FILE_CAPABILITIES = 0b1011;

  /** What the C library, git and tar say when they object to who is asking. */
  private static final Pattern REFUSAL =
      Pattern.compile("Permission denied|dubious ownership|out of [ug]id_t range");

  /** Why it has that account. */
  public enum Role {
    /** A lane's own identity, which the host has no account for. */
    LANE,
    /** An account that the lane file or the peer gives to some lanes. */
    TEAM,
    /** Every lane has it, so closing its files to other accounts keeps no teams apart. */
    COMMON,
    /** The account that the task's token names. */
    PERSON,
    /** Whoever started a local pool, at work in a folder of theirs. Only they can be root. */
    OWNER
  }

  private static int peerUid() {
    try {
      return (int) Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether the operator may give tasks the number. */
  public static boolean mayBe(int uid) {
    return PEER_IS_ROOT ? uid != ROOT_UID : uid == PEER_UID;
  }

  public boolean isRoot() {
    return account.uid() == ROOT_UID;
  }

  /** Adds the calls by which a process becomes this user, and gives up its capabilities. */
  public void become(CallList list) {
    Keyrings.beginSession(list);
    if (PEER_IS_ROOT) {
      String what = "cannot become " + account.name();
      setGroups(list).require(what);
      list.call(Syscall.SETRESGID, account.gid(), account.gid(), account.gid()).require(what);
      list.call(Syscall.SETRESUID, account.uid(), account.uid(), account.uid()).require(what);
    }
    int kept = isRoot() ? FILE_CAPABILITIES : 0;
    list.call(
            Syscall.CAPSET,
            list.integers(CAPABILITY_VERSION_3, 0),
            list.integers(kept, kept, 0, 0, 0, 0))
        .require("capset");
    boolean shared = !PEER_IS_ROOT || role == Role.COMMON || role == Role.OWNER;
    if (!shared) {
      Keyrings.linkUsers(list);
    }
    list.call(Syscall.UMASK, shared ? 0022 : 0027);
  }

  private CallList.Call setGroups(CallList list) {
    int[] groups = account.groups().stream().mapToInt(Integer::intValue).toArray();
    return list.call(Syscall.SETGROUPS, groups.length, list.integers(groups));
  }

  /** Until {@link #takeBackRights}, a root peer's process reaches only what this user does. */
  public void lendRights(CallList list) {
    if (PEER_IS_ROOT) {
      setGroups(list).require("setgroups");
      list.call(Syscall.SETRESGID, -1, account.gid(), -1).require("setegid");
      list.call(Syscall.SETRESUID, -1, account.uid(), -1).require("seteuid");
    }
  }

  public void takeBackRights(CallList list) {
    if (PEER_IS_ROOT) {
      list.call(Syscall.SETRESUID, -1, ROOT_UID, -1).require("seteuid");
    }
  }

  /** A reason for a failed command whose last errors point at its account, or else null. */
  public @Nullable String blame(String errors) {
    return wayOut.isEmpty() || !REFUSAL.matcher(errors).find()
        ? null
        : "its account, " + account.name() + ", may be the cause" + wayOut;
  }
}
