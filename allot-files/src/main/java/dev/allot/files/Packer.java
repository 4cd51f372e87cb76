package dev.allot.files;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.ByteSizes;
import dev.allot.api.FileRules;
import dev.allot.api.FileSet;
import dev.allot.api.Globs;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gathers local files into a set, and stores those pieces of it that a depot lacks. */
public final class Packer {
  /** A digest in a list, with its quotes and comma. */
  private static final int BYTES_PER_DIGEST = 67;

  private static final int MOST_ROUNDS = 3;

  /** Hears how many bytes are done, of how many. It is called from several threads. */
  public interface Progress {
    Progress NONE = (_, _) -> {};

    void at(long doneBytes, long totalBytes);
  }

  /** Its entry has no digests yet. */
  private record Found(SeenFile file, FileSet.Entry entry) {
    List<Piece> pieces() {
      return IntStream.range(0, (int) Math.ceilDiv(entry.bytes(), FileSet.PIECE_BYTES))
          .mapToObj(i -> new Piece(file, (long) i * FileSet.PIECE_BYTES, entry.bytesOfPiece(i)))
          .toList();
    }
  }

  private record Piece(SeenFile file, long offset, int size) {
    byte[] read() throws IOException {
      try (FileChannel in = file.open()) {
        return Slices.read(in, offset, size);
      } catch (EOFException _) {
        throw file.changed();
      }
    }
  }

  private final List<Found> found = new ArrayList<>();
  private final Map<Piece, String> digests = new ConcurrentHashMap<>();
  private final SetLimits limits = new SetLimits();
  private long listBytes = "{'entries':[]}".length();
  private boolean withTimes = true;
  private @Nullable String digestOfContent;
  private @Nullable String item;

  private final FolderWalk.Listener allOrNothing =
      new FolderWalk.Listener() {
        @Override
        public boolean found(SeenFile file, FileSet.Entry entry) throws IOException {
          note(file, entry);
          return true;
        }

        @Override
        public void missed(ApiException why) {
          throw why;
        }
      };

  /**
   * Adds a file or folder under its relative path. One that is absolute or goes up has only its
   * last name. The path itself may be a link, but none inside a folder is followed.
   */
  public Packer add(Path path) throws IOException {
    Path plain = path.normalize();
    Path real = path.toRealPath();
    Path name =
        plain.isAbsolute() || plain.startsWith("..")
            ? plain.toAbsolutePath().normalize().getFileName()
            : plain;
    if (name == null || !(Files.isRegularFile(real) || Files.isDirectory(real))) {
      throw ApiException.invalid(path + " is not a file or folder that can be sent");
    }
    new FolderWalk(null, real, name.toString(), Globs.ALL, allOrNothing).run();
    return this;
  }

  /**
   * Adds all that is in a folder, and follows no link. The set then has no times, so that its
   * digest depends on nothing else.
   */
  public Packer addContent(Path folder) throws IOException {
    withTimes = false;
    new FolderWalk(folder, folder, "", Globs.ALL, allOrNothing).run();
    return this;
  }

  void setItem(@Nullable String spelling) {
    item = spelling;
  }

  boolean isEmpty() {
    return found.isEmpty();
  }

  /** The size of the set's JSON, or a little more. */
  long listBytes() {
    return listBytes;
  }

  /** Throws {@link ApiException}, and adds nothing, if the set cannot have this entry. */
  void note(SeenFile file, FileSet.Entry entry) throws IOException {
    if ((entry.path() + entry.link()).indexOf('\uFFFD') >= 0) {
      throw ApiException.invalid(entry.path() + ": its name or target is not UTF-8");
    }
    FileRules.check(entry.size() == null ? entry : FileSet.Entry.folder(entry.path()));
    long more =
        FileSets.write(entry).length
            + Math.max(1, BYTES_PER_DIGEST * Math.ceilDiv(entry.bytes(), FileSet.PIECE_BYTES));
    if (entry.bytes() <= SetLimits.MAX_BYTES && listBytes + more > FileSet.MAX_BYTES) {
      throw ApiException.invalid(
          "%s: the list of these files is over %s; pack small files in an archive"
              .formatted(entry.path(), ByteSizes.format(FileSet.MAX_BYTES)));
    }
    limits.add(entry);
    listBytes += more;
    found.add(new Found(file, entry));
  }

  /**
   * Takes out the largest files, which have a tenth of the bytes or more, and returns their paths.
   */
  List<String> dropLargest() {
    found.sort(Comparator.comparingLong(each -> each.entry().bytes()));
    long toDrop = Math.ceilDiv(found.stream().mapToLong(each -> each.entry().bytes()).sum(), 10);
    List<String> paths = new ArrayList<>();
    while (toDrop > 0) {
      toDrop -= found.getLast().entry().bytes();
      paths.add(found.removeLast().entry().path());
    }
    return paths;
  }

  /** Returns the set's digest, once the depot has all of it. */
  public String store(Depot depot, Progress progress) throws IOException {
    return store(depot, progress, Throttle.open());
  }

  /** A further call hashes nothing again. */
  String store(Depot depot, Progress progress, Throttle throttle) throws IOException {
    throttle.hash(
        found.stream()
            .flatMap(file -> file.pieces().stream())
            .filter(piece -> !digests.containsKey(piece))
            .toList(),
        Piece::size,
        piece -> digests.put(piece, FileSets.digest(piece.read())));
    Parallel.forEach(
        found.stream().filter(each -> each.entry().size() != null).toList(),
        each -> each.file().requireUnchanged());
    FileSet set = FileSets.of(found.stream().map(file -> withDigests(file, withTimes)));
    byte[] json = FileSets.write(new FileSet(set.entries(), withTimes ? item : null));
    Map<String, Piece> pieces = new HashMap<>();
    digests.forEach((piece, digest) -> pieces.put(digest, piece));
    String digest = FileSets.digest(json);
    digestOfContent = FileSets.digestOfContent(json);
    for (int round = 0; round < MOST_ROUNDS; round++) {
      List<String> missing = depot.putSet(digest, json);
      if (missing.isEmpty()) {
        return digest;
      }
      put(missing, pieces, depot, progress, throttle);
    }
    throw new ApiException(
        ApiError.Code.UNAVAILABLE,
        "the file store does not keep what it is given; do all peers have the same one?");
  }

  /** Once it is stored, the digest that the set would have without its times. */
  public String digestOfContent() {
    return requireNonNull(digestOfContent);
  }

  private FileSet.Entry withDigests(Found file, boolean timed) {
    FileSet.Entry entry = file.entry();
    return entry.size() == null
        ? entry
        : FileSet.Entry.file(
                entry.path(),
                entry.bytes(),
                entry.mayRun(),
                file.pieces().stream().map(piece -> requireNonNull(digests.get(piece))).toList())
            .changedAt(timed ? entry.mtimeMs() : null);
  }

  private static void put(
      List<String> missing,
      Map<String, Piece> pieces,
      Depot depot,
      Progress progress,
      Throttle throttle)
      throws IOException {
    long total =
        missing.stream().mapToLong(digest -> requireNonNull(pieces.get(digest)).size()).sum();
    var done = new AtomicLong();
    throttle.move(
        missing,
        digest -> requireNonNull(pieces.get(digest)).size(),
        digest -> {
          Piece piece = requireNonNull(pieces.get(digest));
          byte[] content = piece.read();
          try {
            depot.putPiece(digest, content);
          } catch (ApiException e) {
            throw FileSets.digest(content).equals(digest) ? e : piece.file().changed();
          }
          progress.at(done.addAndGet(piece.size()), total);
        });
  }
}
