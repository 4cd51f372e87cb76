package dev.allot.exec.mount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.Stamp;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.linux.Descriptor;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The secrets of all peers that this account runs on this host. Each peer lists its own as links in
 * one folder, so that its neighbours hide them too.
 */
public final class HiddenPaths implements AutoCloseable {
  /** The folder of links. */
  public static final Path REGISTRY = Path.of("/var/tmp/allot-" + TaskUser.PEER_UID);

  private static final long RETURN_WITHIN_MS = 60_000;

  /** What the registry held, and which of the peer's own paths did not exist then. */
  private record Listing(Stamp registry, List<Path> paths, List<Path> ownMissing) {}

  private final List<Path> own;
  private volatile @Nullable Listing last;
  private @Nullable Descriptor kept;
  private boolean closed;

  public HiddenPaths(List<Path> paths) {
    // The operator answers for where the links lead at the start, whoever made them.
    own =
        paths.stream()
            .flatMap(path -> Stream.of(path.toAbsolutePath(), resolve(path)))
            .distinct()
            .toList();
  }

  public void publish() throws IOException {
    publish(own);
  }

  private synchronized void publish(List<Path> paths) throws IOException {
    Folders.claim(REGISTRY, "rwx------");
    release();
    kept = closed ? null : Folders.keep(REGISTRY);
    for (Path path : paths) {
      try {
        Files.createSymbolicLink(REGISTRY.resolve(nameOf(path)), path);
      } catch (FileAlreadyExistsException _) {
        // Listed by an earlier start, or by a neighbour with the same key.
      }
    }
  }

  /** A file name that stands for the path. */
  public static String nameOf(Path path) {
    return Hashing.sha256().hashString(path.toString(), UTF_8).toString();
  }

  /** Where the listed paths lead just now. */
  public List<ResolvedPath> current(HostSurvey survey) throws IOException {
    List<Path> paths = survey.ask(this::given);
    List<ResolvedPath> found = ResolvedPath.ofAll(paths, survey);
    // A secret stays one when its link moves on. But nobody else may add to the list for good.
    List<Path> targets =
        found.stream()
            .filter(each -> !paths.contains(each.target()) && each.trusted())
            .map(ResolvedPath::target)
            .toList();
    if (!targets.isEmpty()) {
      publish(targets);
    }
    return found;
  }

  /** For each own path that does not exist yet, the first name on the way that is missing. */
  public List<Path> missing() {
    return own.stream()
        .filter(path -> Files.notExists(path, LinkOption.NOFOLLOW_LINKS))
        .map(
            path ->
                ancestors(path)
                    .takeWhile(above -> Files.notExists(above, LinkOption.NOFOLLOW_LINKS))
                    .reduce(path, (_, above) -> above))
        // Anyone may have made a link on the way since the start.
        .filter(first -> resolve(first).equals(first))
        .toList();
  }

  /** The listed paths, some of which may not exist. */
  private List<Path> given() throws IOException {
    Listing known = last;
    if (known != null
        && known.registry().holds()
        && known.ownMissing().stream().noneMatch(Files::exists)) {
      return known.paths();
    }
    Stamp stamp = Stamp.of(REGISTRY);
    List<Path> ownMissing = own.stream().filter(path -> !Files.exists(path)).toList();
    List<Path> listed = listed();
    boolean whole =
        own.stream().allMatch(path -> listed.contains(path) || ownMissing.contains(path));
    listed.addAll(own);
    if (!whole) {
      // Someone has cleaned up, and the neighbours may not have noticed yet.
      listed.addAll(known == null ? List.of() : known.paths());
      publish(listed);
    }
    List<Path> paths = listed.stream().distinct().toList();
    last = new Listing(stamp, paths, ownMissing);
    return paths;
  }

  /** Links to paths that are gone are dropped. */
  private List<Path> listed() throws IOException {
    List<Path> paths = new ArrayList<>();
    for (Path link : links()) {
      try {
        Path path = Files.readSymbolicLink(link);
        if (Files.exists(path) || mayComeBack(path)) {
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

  private static List<Path> links() throws IOException {
    try {
      return Folders.list(REGISTRY);
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  /** Lists this peer's secrets again if they were removed, though it launches nothing. */
  public void refresh() {
    try {
      var _ = current(new HostSurvey());
    } catch (IOException _) {
      // The next launch reports it.
    }
  }

  private synchronized void release() {
    if (kept != null) {
      kept.close();
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    release();
  }

  /** A key that is deleted and written anew must not lose its link in between. */
  private static boolean mayComeBack(Path missing) {
    long folderChangedAtMs = requireNonNull(missing.getParent()).toFile().lastModified();
    return System.currentTimeMillis() - folderChangedAtMs < RETURN_WITHIN_MS;
  }

  /** Sorts the paths, and leaves out those inside another. */
  static List<Path> outermost(Collection<Path> paths) {
    Set<Path> all = new TreeSet<>(paths);
    return all.stream().filter(path -> ancestors(path).noneMatch(all::contains)).toList();
  }

  public static Stream<Path> ancestors(Path path) {
    return Stream.iterate(path.getParent(), Objects::nonNull, Path::getParent);
  }

  public static Path resolve(Path path) {
    try {
      return path.toRealPath();
    } catch (IOException _) {
      Path plain = path.toAbsolutePath().normalize();
      Path parent = plain.getParent();
      return parent == null ? plain : resolve(parent).resolve(plain.getFileName());
    }
  }
}
