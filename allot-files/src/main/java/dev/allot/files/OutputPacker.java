package dev.allot.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.FileRules;
import dev.allot.api.FileSet;
import dev.allot.api.Globs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers what an ended task collects. Its folder is about to be wiped, so this keeps all that it
 * can, and says what it could not.
 */
public final class OutputPacker {
  private static final int MOST_NAMED = 3;
  private static final int CHARS_AT_EACH_END = 120;
  private static final List<String> TEMPORARY = List.of("/tmp", "/var/tmp", "/dev/shm");

  /** Hears how long the list of the files has grown, and may wait for memory. */
  public interface Growth {
    void to(long listBytes) throws IOException;
  }

  private final Packer packer = new Packer();
  private final Path folder;
  private final Path seenAs;
  private final Growth growth;
  private final Set<String> paths = new HashSet<>();
  private final Deque<String> links = new ArrayDeque<>();
  private final Map<String, Globs> unmatched = new LinkedHashMap<>();
  private final List<String> named = new ArrayList<>();
  private final Set<String> linksLeftOut = new TreeSet<>();
  private Globs asked = Globs.ALL;
  private long leftOut;

  private final FolderWalk.Listener listener =
      new FolderWalk.Listener() {
        @Override
        public boolean found(SeenFile file, FileSet.Entry entry) throws IOException {
          unmatched.values().removeIf(glob -> glob.match(entry.path()));
          if (leadsToWhatStays(entry) && !asked.match(entry.path())) {
            if (linksLeftOut.size() < MOST_NAMED) {
              linksLeftOut.add(entry.path());
            }
            return false;
          }
          try {
            return !paths.contains(entry.path()) && add(file, relative(entry));
          } catch (ApiException e) {
            missed(e);
            return false;
          }
        }

        @Override
        public void missed(ApiException why) {
          leaveOut(why.error().message());
        }
      };

  /** {@code seenAs} is the path by which the task knew the folder. */
  public OutputPacker(Path folder, Path seenAs, Growth growth) {
    this.folder = folder;
    this.seenAs = seenAs;
    this.growth = growth;
  }

  /** A result has its item only as a number, so the set keeps any leading zeros. */
  public OutputPacker ofItem(@Nullable String item) {
    packer.setItem(FileRules.isPadded(item) ? item : null);
    return this;
  }

  /** Adds what matches, and all that the links among that lead to. */
  public OutputPacker addMatches(List<String> globs) throws IOException {
    globs.forEach(glob -> unmatched.put(glob, new Globs(List.of(glob))));
    asked = new Globs(globs);
    new FolderWalk(folder, folder, "", asked, listener).run();
    while (!links.isEmpty()) {
      for (String path : Links.neededBy(links.pop(), this::targetOf)) {
        if (!paths.contains(path) && Files.exists(folder.resolve(path), NOFOLLOW_LINKS)) {
          new FolderWalk(folder, folder.resolve(path), path, Globs.ALL, listener).run();
        }
      }
    }
    return this;
  }

  /** As the interpreter of a virtual environment does, so that nothing is lost with the link. */
  private boolean leadsToWhatStays(FileSet.Entry entry) {
    if (entry.link() == null) {
      return false;
    }
    Path target = Path.of(entry.link()).normalize();
    return target.isAbsolute()
        && !target.startsWith(seenAs)
        && TEMPORARY.stream().noneMatch(target::startsWith);
  }

  private boolean add(SeenFile file, FileSet.Entry entry) throws IOException {
    if (entry.bytes() > 0 && !Files.isReadable(file.path())) {
      throw ApiException.invalid(entry.path() + ": it cannot be read");
    }
    packer.note(file, entry);
    growth.to(packer.listBytes());
    if (entry.link() != null) {
      links.add(entry.path());
    }
    return paths.add(entry.path());
  }

  /** A link by the folder's own absolute path would lead nowhere in any other place. */
  private FileSet.Entry relative(FileSet.Entry entry) {
    if (entry.link() == null || !Path.of(entry.link()).startsWith(seenAs)) {
      return entry;
    }
    Path target = Path.of(entry.link());
    if (Stream.of(entry.link().split("/", -1)).anyMatch(".."::equals)) {
      return entry;
    }
    Path from = requireNonNull(seenAs.resolve(entry.path()).getParent());
    String way = from.relativize(target).toString();
    return FileSet.Entry.link(entry.path(), way.isEmpty() ? "." : way);
  }

  /** A link that cannot be kept is taken to lead to itself, so that nothing is read through it. */
  private @Nullable String targetOf(String path) {
    Path file = folder.resolve(path);
    if (!Files.isSymbolicLink(file)) {
      return null;
    }
    try {
      var link = relative(FileSet.Entry.link(path, Files.readSymbolicLink(file).toString()));
      FileRules.check(link);
      return link.link();
    } catch (IOException | ApiException _) {
      return file.getFileName().toString();
    }
  }

  private void leaveOut(String why) {
    String brief =
        why.codePointCount(0, why.length()) <= 2 * CHARS_AT_EACH_END
            ? why
            : why.substring(0, why.offsetByCodePoints(0, CHARS_AT_EACH_END))
                + "..."
                + why.substring(why.offsetByCodePoints(why.length(), -CHARS_AT_EACH_END));
    if (!named.contains(brief) && leftOut++ < MOST_NAMED) {
      named.add(brief);
    }
  }

  public boolean isEmpty() {
    return packer.isEmpty();
  }

  public long listBytes() {
    return packer.listBytes();
  }

  /**
   * Returns the set's digest, or null if it has nothing. The largest files are left out until the
   * rest fit the lane's quota. After any other failure it may be called again.
   */
  public @Nullable String store(Depot depot, Throttle throttle) throws IOException {
    while (!packer.isEmpty()) {
      try {
        return packer.store(depot, Packer.Progress.NONE, throttle);
      } catch (ApiException e) {
        List<String> dropped =
            e.error().code() == ApiError.Code.TOO_LARGE ? packer.dropLargest() : List.of();
        if (dropped.isEmpty()) {
          throw e;
        }
        dropped.forEach(path -> leaveOut(path + ": " + e.getMessage()));
      }
    }
    return null;
  }

  /** Names the files that it has left out, with the causes. Null if there are none. */
  public @Nullable String leftOut() {
    String more = leftOut > named.size() ? "; and %,d more".formatted(leftOut - named.size()) : "";
    return named.isEmpty() ? null : String.join("; ", named) + more;
  }

  /** The first few links to files outside that only another link had brought. */
  public List<String> linksLeftOut() {
    return List.copyOf(linksLeftOut);
  }

  /** The globs that matched nothing. */
  public List<String> unmatched() {
    return List.copyOf(unmatched.keySet());
  }
}
