package dev.allot.exec.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An account, with all of its groups. */
public record UnixAccount(
    String name, int uid, int gid, List<Integer> groups, String home, String shell) {
  private static final int ENTRY_BYTES = 48;
  private static final int NUMBER_AT = 16;
  private static final int GID_AT = 20;
  private static final int HOME_AT = 32;
  private static final int SHELL_AT = 40;
  private static final int MOST_GROUPS = 65536;

  /** A group's entry names all its members. */
  private static final int GROUP_TEXT_BYTES = 4 << 20;

  /** One that the name service is not asked about. */
  public static UnixAccount of(String name, int number) {
    return new UnixAccount(name, number, number, List.of(number), "/", "/bin/sh");
  }

  /** Asks the host's name service, which may be a directory on the network. Null if it has none. */
  public static @Nullable UnixAccount named(String name) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment entry = entry(arena, "getpwnam_r", name, Libc.BUFFER_BYTES);
      if (entry == null) {
        return null;
      }
      long text = arena.allocateFrom(name).address();
      int gid = entry.get(JAVA_INT, GID_AT);
      MemorySegment groups = arena.allocate(JAVA_INT, MOST_GROUPS);
      MemorySegment room = arena.allocateFrom(JAVA_INT, MOST_GROUPS);
      int count = (int) Libc.call("getgrouplist", text, gid, groups.address(), room.address());
      return new UnixAccount(
          name,
          entry.get(JAVA_INT, NUMBER_AT),
          gid,
          Arrays.stream(groups.toArray(JAVA_INT), 0, Math.max(0, count)).boxed().toList(),
          textAt(entry, HOME_AT),
          textAt(entry, SHELL_AT));
    }
  }

  public static @Nullable Integer groupNumber(String name) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment entry = entry(arena, "getgrnam_r", name, GROUP_TEXT_BYTES);
      return entry == null ? null : entry.get(JAVA_INT, NUMBER_AT);
    }
  }

  private static @Nullable MemorySegment entry(
      Arena arena, String function, String name, int textBytes) throws IOException {
    long key = arena.allocateFrom(name).address();
    MemorySegment entry = arena.allocate(ENTRY_BYTES, Long.BYTES);
    MemorySegment found = arena.allocate(JAVA_LONG);
    long texts = arena.allocate(textBytes).address();
    long error = Libc.call(function, key, entry.address(), texts, textBytes, found.address());
    Libc.check("the host's name service cannot look up " + name, -(int) error);
    return found.get(JAVA_LONG, 0) == 0 ? null : entry;
  }

  private static String textAt(MemorySegment entry, int offset) {
    long address = entry.get(JAVA_LONG, offset);
    return address == 0 ? "" : Libc.text(address);
  }
}
