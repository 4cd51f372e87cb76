package dev.allot.exec.mount;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableList;
import dev.allot.exec.host.TaskUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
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
  public static List<ResolvedPath> ofAll(List<Path> paths, HostSurvey survey) {
    List<ResolvedPath> found = new ArrayList<>();
    for (Path path : paths) {
      try {
        found.add(follow(path, survey));
      } catch (NoSuchFileException _) {
        // There is nothing to hide.
      } catch (IOException _) {
        // A file system may know a name and fail to give its status. That must uncover nothing.
        if (isReal(path)) {
          found.add(new ResolvedPath(path, List.of(), true));
        }
      }
    }
    return found;
  }

  private static boolean isReal(Path path) {
    try {
      return path.toRealPath().equals(path);
    } catch (IOException _) {
      return false;
    }
  }

  /** In one pass, so that the target is that of the very links which were judged. */
  private static ResolvedPath follow(Path path, HostSurvey survey) throws IOException {
    Deque<Path> names = new ArrayDeque<>(ImmutableList.copyOf(path.iterator()));
    List<Path> links = new ArrayList<>();
    Set<Integer> makers = new HashSet<>();
    Path at = ROOT;
    while (!names.isEmpty()) {
      Path next = at.resolve(names.removeFirst()).normalize();
      HostSurvey.Entry entry = existing(next, survey);
      if (!entry.link()) {
        at = next;
      } else if (links.size() < MOST_LINKS) {
        links.add(next);
        makers.add(entry.uid());
        Path leadsTo = survey.ask(() -> Files.readSymbolicLink(next));
        ImmutableList.copyOf(leadsTo.iterator()).reverse().forEach(names::addFirst);
        at = requireNonNullElse(leadsTo.getRoot(), at);
      } else {
        throw new IOException(path + " has too many links");
      }
    }
    makers.removeAll(List.of(0, TaskUser.PEER_UID));
    // Or a task could hide another team's files, by a link at a hidden path.
    if (!Set.of(existing(at, survey).uid()).containsAll(makers)) {
      throw new IOException(path + " has a link to what is not its maker's");
    }
    return new ResolvedPath(at, links, makers.isEmpty());
  }

  private static HostSurvey.Entry existing(Path path, HostSurvey survey) throws IOException {
    HostSurvey.Entry entry = survey.entryOf(path);
    if (entry == null) {
      throw new NoSuchFileException(path.toString());
    }
    return entry;
  }
}
