package dev.allot.exec.limit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.allot.exec.linux.Descriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells which cells were refused a fork. Since Linux 6.11, cgroup v2 counts that only at the limit
 * that was met. But the kernel logs each group's first refusal before the fork returns, and a cell
 * serves no task after one.
 */
final class RefusedForks {
  private static final String REFUSAL = "fork rejected by pids controller in ";

  /** A flood in the log must not keep a task's thread here. */
  private static final int MOST_RECORDS = 100_000;

  /** Null if the peer may not read it, as in most containers. */
  private static final @Nullable Descriptor LOG = openLog();

  /** By the names of the cells' groups, which are unique on the host. */
  private static final Map<String, Boolean> STRUCK = new HashMap<>();

  private RefusedForks() {}

  private static @Nullable Descriptor openLog() {
    try {
      return Descriptor.open(Path.of("/dev/kmsg"));
    } catch (IOException _) {
      return null;
    }
  }

  static synchronized void watch(String group) {
    STRUCK.put(group, false);
  }

  static synchronized void forget(String group) {
    STRUCK.remove(group);
  }

  static synchronized boolean struck(String group) throws IOException {
    for (int read = 0; LOG != null && read < MOST_RECORDS && Descriptor.poll(0, LOG) != 0; read++) {
      String record = nextRecord(LOG);
      if (record == null) {
        break;
      }
      if (record.contains(REFUSAL)) {
        Splitter.on('/').trimResults().split(record).forEach(name -> STRUCK.replace(name, true));
      }
    }
    return STRUCK.getOrDefault(group, false);
  }

  /** Null if a container has masked the log. */
  private static @Nullable String nextRecord(Descriptor log) {
    for (int tries = 0; tries < 2; tries++) {
      try {
        ByteBuffer record = log.read();
        return record == null ? null : UTF_8.decode(record).toString();
      } catch (IOException _) {
        // The kernel has dropped older records, and goes on from the first that it has.
      }
    }
    return null;
  }
}
