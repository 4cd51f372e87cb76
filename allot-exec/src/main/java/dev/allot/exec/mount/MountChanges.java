package dev.allot.exec.mount;

import dev.allot.exec.linux.Descriptor;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Tells when the host's mounts change. Where those are private, no cell sees the change. */
final class MountChanges {
  private static @Nullable Descriptor table;
  private static long count;

  private MountChanges() {}

  /** Differs from the last answer if anything has been mounted or unmounted since. */
  static synchronized long count() throws IOException {
    if (table == null) {
      table = Descriptor.open(Path.of("/proc/self/mountinfo"));
    }
    return table.takeAlert() ? ++count : count;
  }
}
