package dev.allot.exec.isolation;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import dev.allot.exec.account.TaskUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Where a path leads, and through which symbolic links. All of these lie in real folders. */
public record ResolvedPath(Path target, List<Path> links) {
  /** Leaves out those that lead nowhere, or where the peer cannot follow. */
  static List<ResolvedPath> ofAll(List<Path> paths) {
    List<ResolvedPath> found = new ArrayList<>();
    for (Path path : paths) {
      try {
        Path target = path.toRealPath();
        found.add(new ResolvedPath(target, target.equals(path) ? List.of() : linksOn(path)));
      } catch (IOException _) {
        // No task can follow it either.
      }
    }
    return found;
  }

  private static List<Path> linksOn(Path path) {
    List<Path> links = new ArrayList<>();
    List<Path> ways = new ArrayList<>(List.of(path));
    while (!ways.isEmpty()) {
      Path way = ways.removeLast();
      for (Path step : Stream.concat(Stream.of(way), HiddenPaths.ancestors(way)).toList()) {
        try {
          Path leadsTo = Files.readSymbolicLink(step);
          Path link = requireNonNull(step.getParent()).toRealPath().resolve(step.getFileName());
          if (!links.contains(link)) {
            links.add(link);
            ways.add(link.resolveSibling(leadsTo));
          }
        } catch (IOException _) {
          // It is no link.
        }
      }
    }
    return links;
  }

  /** Whether root or the peer made them all. */
  boolean hasTrustedLinks() {
    try {
      for (Path link : links) {
        int uid = (int) Files.getAttribute(link, "unix:uid", NOFOLLOW_LINKS);
        if (uid != 0 && uid != TaskUser.PEER_UID) {
          return false;
        }
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
