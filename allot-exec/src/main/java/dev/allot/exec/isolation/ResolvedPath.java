package dev.allot.exec.isolation;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableList;
import dev.allot.exec.account.TaskUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Where a path leads, and through which symbolic links. All of these lie in real folders.
 *
 * @param trusted whether root or the peer made all the links
 */
public record ResolvedPath(Path target, List<Path> links, boolean trusted) {
  private static final int MOST_LINKS = 40;
  private static final Path ROOT = Path.of("/");

  /** Leaves out those that lead nowhere, or that must not be followed. */
  static List<ResolvedPath> ofAll(List<Path> paths) {
    List<ResolvedPath> found = new ArrayList<>();
    for (Path path : paths) {
      try {
        boolean plain = path.toRealPath().equals(path);
        found.add(plain ? new ResolvedPath(path, List.of(), true) : follow(path));
      } catch (IOException _) {
        // There is nothing to hide.
      }
    }
    return found;
  }

  /** In one pass, so that the target is that of the very links which were judged. */
  private static ResolvedPath follow(Path path) throws IOException {
    Deque<Path> names = new ArrayDeque<>(ImmutableList.copyOf(path.iterator()));
    List<Path> links = new ArrayList<>();
    Set<Object> makers = new HashSet<>();
    Path at = ROOT;
    while (!names.isEmpty()) {
      Path next = at.resolve(names.removeFirst()).normalize();
      Map<String, Object> status =
          Files.readAttributes(next, "unix:uid,isSymbolicLink", NOFOLLOW_LINKS);
      if (!Boolean.TRUE.equals(status.get("isSymbolicLink"))) {
        at = next;
      } else if (links.size() < MOST_LINKS) {
        links.add(next);
        makers.add(requireNonNull(status.get("uid")));
        Path leadsTo = Files.readSymbolicLink(next);
        ImmutableList.copyOf(leadsTo.iterator()).reverse().forEach(names::addFirst);
        at = requireNonNullElse(leadsTo.getRoot(), at);
      } else {
        throw new IOException(path + " has too many links");
      }
    }
    makers.removeAll(List.of(0, TaskUser.PEER_UID));
    // Or a task could hide another team's files, by a link at a hidden path.
    if (!Set.of(Files.getAttribute(at, "unix:uid", NOFOLLOW_LINKS)).containsAll(makers)) {
      throw new IOException(path + " has a link to what is not its maker's");
    }
    return new ResolvedPath(at, links, makers.isEmpty());
  }
}
