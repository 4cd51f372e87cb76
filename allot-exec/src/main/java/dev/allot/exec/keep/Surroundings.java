package dev.allot.exec.keep;

import dev.allot.exec.host.ProcessTree;
import dev.allot.exec.limit.Cgroups;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the peer's end would take all its processes along. In doubt it says so, as a
 * restart then only waits, where it would otherwise kill.
 */
public final class Surroundings {
  /** They end when the program that they run has, whatever else they have started. */
  private static final Set<String> WRAPPERS =
      Set.of("sh", "ash", "bash", "dash", "tini", "docker-init", "dumb-init", "catatonit");

  /** The kernel gives its first PID namespace this number. */
  private static final Path FIRST_PID_NAMESPACE = Path.of("pid:[4026531836]");

  private static final Pattern IN_A_SERVICE = Pattern.compile("(?m)\\.service(/allot-peer)?$");

  private Surroundings() {}

  /** Null if tasks can outlive the peer here. */
  public static @Nullable String obstacle(Cgroups cgroups) throws IOException {
    if (cgroups.freezer() == null) {
      return "it lacks the freezer of cgroup v2";
    }
    if (cgroups.haveUnitOfTheirOwn()) {
      return null;
    }
    for (long pid = ProcessHandle.current().pid();
        (pid = ProcessTree.status(pid).sum("PPid:")) != 0; ) {
      String name = ProcessTree.name(pid);
      if (name.equals("systemd")) {
        return IN_A_SERVICE.matcher(Files.readString(Path.of("/proc/self/cgroup"))).find()
            ? "its systemd unit has no allot-tasks.service beside it"
            : null;
      }
      if (!WRAPPERS.contains(name) && ProcessTree.children(pid).size() != 1) {
        return null;
      }
    }
    return Files.readSymbolicLink(Path.of("/proc/self/ns/pid")).equals(FIRST_PID_NAMESPACE)
        ? null
        : "its container ends with it";
  }
}
