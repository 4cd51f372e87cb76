package dev.allot.exec.isolation;

import static java.util.Objects.requireNonNull;

import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.config.ExecConfig;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.linux.FileStatus;
import dev.allot.exec.mount.FilePlan;
import dev.allot.exec.mount.HiddenPaths;
import dev.allot.exec.mount.HostSurvey;
import dev.allot.exec.mount.ResolvedPath;
import dev.allot.exec.mount.Shield;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which paths a peer can keep hidden. The kernel drops a cover when the file under it is
 * replaced, and a task can read a new file before any cover is there. So a hidden file needs a mode
 * that shuts tasks out, a hidden folder around it, or a {@link Shield}.
 */
public final class HidingRules {
  private HidingRules() {}

  /** Why the peer must not start with these hidden paths, or null if it can keep them all. */
  public static @Nullable String objection(ExecConfig config) throws IOException {
    String objection = config.isolate() && config.slots() > 0 ? objectionToCovers(config) : null;
    // Landlock has no covers, and refuses whatever comes under a hidden name.
    return objection != null && Isolation.NAMESPACES.problem() == null ? objection : null;
  }

  private static @Nullable String objectionToCovers(ExecConfig config) throws IOException {
    List<Path> all = config.hidden().stream().map(Path::toAbsolutePath).toList();
    List<Path> folders = all.stream().filter(Files::isDirectory).map(HiddenPaths::resolve).toList();
    HostSurvey survey = new HostSurvey();
    FilePlan plan =
        FilePlan.of(ResolvedPath.ofAll(all, survey), List.of(), FilePlan.Viewer.USUAL, survey);
    for (Path path : all) {
      Path real = HiddenPaths.resolve(path);
      boolean isKey = path.normalize().equals(config.pool());
      // A join token may be deleted once it has served.
      if (folders.stream().anyMatch(real::startsWith)
          || isClosed(real, config.taskUsers())
          || (isKey && Files.notExists(real))) {
        continue;
      }
      if (Files.notExists(real)) {
        return path
            + " does not exist, and running tasks could read it as it appears;"
            + " make it first, or hide a folder that holds it";
      }
      // No mode keeps an ordinary user's key from their own tasks, and every peer needs a key.
      boolean ownKey = !TaskUser.PEER_IS_ROOT && isKey;
      if (!ownKey && !isShielded(path, plan)) {
        return "running tasks could read %s whenever it is replaced; %s"
            .formatted(
                path,
                (TaskUser.PEER_IS_ROOT ? "make it root's with mode 600, or " : "")
                    + "keep it in a folder of its own and give that to --hide");
      }
    }
    return null;
  }

  /** Each link on the way counts too, as it may be pointed at a file that has no shield yet. */
  private static boolean isShielded(Path path, FilePlan plan) {
    Path real = HiddenPaths.resolve(path);
    Stream<Path> links =
        ResolvedPath.ofAll(List.of(path), new HostSurvey()).stream()
            .flatMap(each -> each.links().stream())
            // One such as /var/run belongs to the system, and not to the secret.
            .filter(link -> !path.startsWith(link) || path.equals(link));
    return Stream.concat(Stream.of(real), links)
        .allMatch(name -> plan.shielded().contains(requireNonNull(name.getParent())));
  }

  private static boolean isClosed(Path real, TaskUsers users) throws IOException {
    for (Path part : Stream.concat(Stream.of(real), HiddenPaths.ancestors(real)).toList()) {
      FileStatus status = FileStatus.of(part);
      if (status != null && users.areShutOutBy(status)) {
        return true;
      }
    }
    return false;
  }
}
