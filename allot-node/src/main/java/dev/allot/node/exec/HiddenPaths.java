package dev.allot.node.exec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The secrets of all peers that this account runs on this host. Each peer lists its own as links in
 * one folder, so that its neighbours hide them too.
 */
final class HiddenPaths {
  private final List<Path> own;

  HiddenPaths(List<Path> paths) {
    own = outermost(paths.stream().map(HiddenPaths::resolve).toList());
  }

  /** The folder of links. A cell mounts its own folder over it, which also puts it out of reach. */
  static Path registry() throws IOException {
    return Path.of("/var/tmp/allot-" + TaskUser.peerUid());
  }

  void publish() throws IOException {
    Path registry = Folders.claim(registry(), "rwx------");
    for (Path path : own) {

      try {
        Files.createSymbolicLink(registry.resolve(nameOf(path)), path);
      } catch (FileAlreadyExistsException _) {
        // Listed by an earlier start, or by a neighbour with the same key.
      }
    }
  }

  /** A file name that stands for the path. */
  static String nameOf(Path path) {
    return Hashing.sha256().hashString(path.toString(), UTF_8).toString();
  }

  /** The listed paths that exist. Links to the others are dropped. */
  List<Path> current() throws IOException {
    List<Path> listed = listed();
    List<Path> ownExisting = own.stream().filter(Files::exists).toList();
    if (!listed.containsAll(ownExisting)) {
      publish();
      listed.addAll(ownExisting);
    }
    return outermost(listed);
  }

  private List<Path> listed() throws IOException {
    Path registry = registry();
    if (Files.notExists(registry)) {
      publish();
    }
    List<Path> paths = new ArrayList<>();
    for (Path link : Folders.list(registry)) {
      try {
        Path path = Files.readSymbolicLink(link);
        if (Files.exists(path)) {
          paths.add(path);
        } else {
          Files.delete(link);
        }
      } catch (NoSuchFileException _) {
        // A neighbour dropped it first.
      }
    }
    return paths;
  }

  /** Sorts the paths, and leaves out those inside another. */
  static List<Path> outermost(Collection<Path> paths) {
    Set<Path> all = new TreeSet<>(paths);
    return all.stream().filter(path -> ancestors(path).noneMatch(all::contains)).toList();
  }

  static Stream<Path> ancestors(Path path) {
    return Stream.iterate(path.getParent(), Objects::nonNull, Path::getParent);
  }

  static Path resolve(Path path) {
    try {
      return path.toRealPath();
    } catch (IOException _) {
      return path.toAbsolutePath().normalize();
    }
  }
}
