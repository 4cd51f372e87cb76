package dev.allot.spec;

import dev.allot.api.HostNames;
import dev.allot.api.Since;
import dev.allot.api.TaskRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The machines that a task names: those that it may run on, and those that it may not. */
@Since(7)
public record Hosts(@Nullable List<String> only, @Nullable List<String> except) {
  static @Nullable Hosts of(TaskRequest task) {
    return task.hosts() == null && task.excludeHosts() == null
        ? null
        : new Hosts(task.hosts(), task.excludeHosts());
  }

  /** A name that may mean two machines rules out both. Among the others it is refused. */
  public boolean allow(String host) {
    return (except == null || except.stream().noneMatch(name -> HostNames.mayBeAlike(name, host)))
        && (only == null || only.stream().anyMatch(name -> HostNames.means(name, host)));
  }

  /** Digests are stored, so this text never changes. */
  public String describe() {
    return "a machine"
        + (only == null ? "" : " named " + String.join(" or ", only))
        + (except == null ? "" : " other than " + String.join(", ", except));
  }
}
