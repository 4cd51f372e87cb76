package dev.allot.cli.local;

import com.google.common.base.Splitter;
import dev.allot.exec.host.TaskUser;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives a peer a cgroup of its own, without which it cannot limit or slow tasks under cgroup v2.
 * That is only for root, as an ordinary user's scopes end at the user's last logout. A scope has no
 * main process, so a shutdown signals the tasks too, and they run again.
 */
final class SystemdScope {
  private static final String RUN =
      "systemd-run --quiet --scope --collect --description=allot -pDelegate=yes -pTasksMax=infinity";

  /** What comes before a command, which keeps its pid. Empty if there is no need or no way. */
  static final List<String> WRAPPER = find();

  private SystemdScope() {}

  private static List<String> find() {
    if (!Files.exists(Path.of("/sys/fs/cgroup/cgroup.controllers")) || !TaskUser.PEER_IS_ROOT) {
      return List.of();
    }
    // Before version 254, systemd lacks that option, and leaves each $ alone anyway.
    return Stream.of(RUN + " --expand-environment=no", RUN)
        .map(Splitter.on(' ')::splitToList)
        .filter(SystemdScope::works)
        .findFirst()
        .orElse(List.of());
  }

  private static boolean works(List<String> wrapper) {
    try {
      Program.outputOf(Stream.concat(wrapper.stream(), Stream.of("true")).toList());
      return true;
    } catch (LocalPoolException | UncheckedIOException _) {
      // The peer says what it lacks then.
      return false;
    }
  }
}
