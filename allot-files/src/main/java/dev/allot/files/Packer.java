package dev.allot.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiException;
import dev.allot.api.ByteSizes;
import dev.allot.api.FileSet;
import dev.allot.api.Globs;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gathers local files into a set, and stores those pieces of it that a depot lacks. */
public final class Packer {
  /** More would not fit in {@link FileSet#MAX_BYTES}. */
  private static final int MAX_ENTRIES = 100_000;

  private static final long MAX_BYTES = 512L << 30;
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
  private long bytes;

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
    walk(null, real, name.toString(), new Globs(List.of(".")));
    return this;
  }

  /** Adds what matches in a folder, and follows no link. */
  public Packer addMatches(Path folder, Globs globs) throws IOException {
    walk(folder, folder, "", globs);
    return this;
  }

  public boolean isEmpty() {
    return found.isEmpty();
  }

  /** Pipes, sockets and devices have no content, and are left out. */
  private void walk(@Nullable Path fence, Path file, String name, Globs globs) throws IOException {
    var kind = Files.readAttributes(file, PosixFileAttributes.class, NOFOLLOW_LINKS);
    var seen = SeenFile.of(fence, file, kind);
    boolean wanted = !name.isEmpty() && globs.match(name);
    if (wanted && kind.isSymbolicLink()) {
      note(seen, FileSet.Entry.link(name, Files.readSymbolicLink(file).toString()));
    } else if (wanted && kind.isRegularFile()) {
      boolean executable = kind.permissions().contains(PosixFilePermission.OWNER_EXECUTE);
      note(seen, FileSet.Entry.file(name, kind.size(), executable, List.of()));
    } else if (kind.isDirectory() && globs.mayMatchIn(name)) {
      if (wanted) {
        note(seen, FileSet.Entry.folder(name));
      }
      List<Path> children;
      try (Stream<Path> listed = Files.list(file)) {
        children = listed.toList();
      }
      for (Path child : children) {
        walk(fence, child, (name.isEmpty() ? "" : name + "/") + child.getFileName(), globs);
      }
    }
  }

  private void note(SeenFile file, FileSet.Entry entry) {
    if ((entry.path() + entry.link()).indexOf('\uFFFD') >= 0) {
      throw ApiException.invalid(entry.path() + ": its name or target is not UTF-8");
    }
    bytes += entry.bytes();
    if (found.size() == MAX_ENTRIES || bytes > MAX_BYTES) {
      throw ApiException.invalid(
          "one set takes at most %,d files and %s; pack small files in an archive"
              .formatted(MAX_ENTRIES, ByteSizes.format(MAX_BYTES)));
    }
    found.add(new Found(file, entry));
  }

  /** Returns the set's digest, once the depot has all of it. */
  public String store(Depot depot, Progress progress) throws IOException {
    Map<Piece, String> digests = new ConcurrentHashMap<>();
    Parallel.forEachPiece(
        found.stream().flatMap(file -> file.pieces().stream()).toList(),
        piece -> digests.put(piece, FileSets.digest(piece.read())));
    Parallel.forEach(
        found.stream().filter(each -> each.entry().size() != null).toList(),
        each -> each.file().requireUnchanged());
    byte[] json =
        FileSets.write(FileSets.of(found.stream().map(file -> withDigests(file, digests))));
    if (json.length > FileSet.MAX_BYTES) {
      throw ApiException.invalid(
          "the list of these files is over "
              + ByteSizes.format(FileSet.MAX_BYTES)
              + "; pack small files in an archive");
    }
    Map<String, Piece> pieces = new HashMap<>();
    digests.forEach((piece, digest) -> pieces.put(digest, piece));
    String digest = FileSets.digest(json);
    for (int round = 0; round < MOST_ROUNDS; round++) {
      List<String> missing = depot.putSet(digest, json);
      if (missing.isEmpty()) {
        return digest;
      }
      put(missing, pieces, depot, progress);
    }
    throw new IOException(
        "the file store does not keep what it is given; do all peers have the same one?");
  }

  private static FileSet.Entry withDigests(Found file, Map<Piece, String> digests) {
    FileSet.Entry entry = file.entry();
    return entry.size() == null
        ? entry
        : FileSet.Entry.file(
            entry.path(),
            entry.bytes(),
            entry.mayRun(),
            file.pieces().stream().map(piece -> requireNonNull(digests.get(piece))).toList());
  }

  private static void put(
      List<String> missing, Map<String, Piece> pieces, Depot depot, Progress progress)
      throws IOException {
    long total =
        missing.stream().mapToLong(digest -> requireNonNull(pieces.get(digest)).size()).sum();
    var done = new AtomicLong();
    Parallel.forEachPiece(
        missing,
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
