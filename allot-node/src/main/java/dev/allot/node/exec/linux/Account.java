package dev.allot.node.exec.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;

/** An account, with all of its groups. */
public record Account(String name, int uid, int gid, List<Integer> groups) {
  private static final int ENTRY_BYTES = 48;
  private static final int UID_AT = 16;
  private static final int GID_AT = 20;
  private static final int MOST_GROUPS = 65536;

  /** Asks the host's name service, which may be a directory on the network. */
  public static Account named(String name) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long text = arena.allocateFrom(name).address();
      MemorySegment entry = arena.allocate(ENTRY_BYTES, Long.BYTES);
      MemorySegment found = arena.allocate(JAVA_LONG);
      long strings = arena.allocate(Libc.BUFFER_BYTES).address();
      long error =
          Libc.call(
              "getpwnam_r", text, entry.address(), strings, Libc.BUFFER_BYTES, found.address());
      Libc.check("cannot look up the account " + name, -(int) error);
      if (found.get(JAVA_LONG, 0) == 0) {
        throw new IOException("this host has no account named " + name);
      }
      int gid = entry.get(JAVA_INT, GID_AT);
      MemorySegment groups = arena.allocate(JAVA_INT, MOST_GROUPS);
      MemorySegment room = arena.allocateFrom(JAVA_INT, MOST_GROUPS);
      int count = (int) Libc.call("getgrouplist", text, gid, groups.address(), room.address());
      return new Account(
          name,
          entry.get(JAVA_INT, UID_AT),
          gid,
          Arrays.stream(groups.toArray(JAVA_INT), 0, Math.max(0, count)).boxed().toList());
    }
  }
}
