package dev.allot.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.allot.api.ApiException;
import dev.allot.api.FileSet;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;

/** Writes a set's files to a local folder. */
public final class Unpacker {
  private record Piece(Path file, FileSet.Entry entry, int index) {}

  private Unpacker() {}

  /**
   * Replaces files of the same names, each only once all have arrived. It follows no link that is
   * already in the folder.
   */
  public static void unpack(FileSet set, Path folder, Depot depot, Packer.Progress progress)
      throws IOException {
    Files.createDirectories(folder);
    makeFolders(set, folder, _ -> {});
    Map<Path, FileSet.Entry> drafts = new HashMap<>();
    for (FileSet.Entry entry : set.entries()) {
      if (entry.size() != null) {
        // The same name each time, so that a run that was killed leaves nothing for good.
        Path draft =
            folder
                .resolve(entry.path())
                .resolveSibling(".allot-" + FileSets.digest(entry.path().getBytes(UTF_8)));
        Files.deleteIfExists(draft);
        drafts.put(draft, entry);
      }
    }
    try {
      fill(drafts, depot, progress);
      for (var draft : drafts.entrySet()) {
        Files.move(
            draft.getKey(),
            folder.resolve(draft.getValue().path()),
            StandardCopyOption.ATOMIC_MOVE);
      }
    } catch (IOException | RuntimeException e) {
      for (Path draft : drafts.keySet()) {
        Files.deleteIfExists(draft);
      }
      throw e;
    }
    for (FileSet.Entry entry : set.entries()) {
      if (entry.link() != null) {
        Files.deleteIfExists(folder.resolve(entry.path()));
        Files.createSymbolicLink(folder.resolve(entry.path()), Path.of(entry.link()));
      }
    }
  }

  /** Makes those that the set lists, and those above its entries. */
  public static void makeFolders(FileSet set, Path root, Parallel.Step<Path> onMade)
      throws IOException {
    Set<String> names = new TreeSet<>();
    for (FileSet.Entry entry : set.entries()) {
      String path =
          entry.size() == null && entry.link() == null ? entry.path() + "/" : entry.path();
      for (int end = path.indexOf('/'); end >= 0; end = path.indexOf('/', end + 1)) {
        names.add(path.substring(0, end));
      }
    }
    for (String name : names) {
      Path folder = root.resolve(name);
      if (!Files.isDirectory(folder, NOFOLLOW_LINKS)) {
        try {
          onMade.take(Files.createDirectory(folder));
        } catch (FileAlreadyExistsException _) {
          throw new IOException(
              folder + " is in the way: it is a file or a link, and a folder must go there");
        }
      }
    }
  }

  /** Creates these files, none of which may exist, with the content of their entries. */
  public static void fill(Map<Path, FileSet.Entry> files, Depot depot, Packer.Progress progress)
      throws IOException {
    List<Piece> pieces = new ArrayList<>();
    for (var file : files.entrySet()) {
      FileSet.Entry entry = file.getValue();
      Files.createFile(
          file.getKey(),
          PosixFilePermissions.asFileAttribute(
              PosixFilePermissions.fromString(entry.mayRun() ? "rwxrwxrwx" : "rw-rw-rw-")));
      for (int i = 0; i < entry.digests().size(); i++) {
        pieces.add(new Piece(file.getKey(), entry, i));
      }
    }
    long total = files.values().stream().mapToLong(FileSet.Entry::bytes).sum();
    var done = new AtomicLong();
    Parallel.forEachPiece(
        pieces,
        piece -> {
          byte[] bytes = depot.piece(piece.entry().digests().get(piece.index()));
          if (bytes.length != piece.entry().bytesOfPiece(piece.index())) {
            throw ApiException.invalid(
                piece.entry().path() + ": its pieces do not add up to its size");
          }
          try (FileChannel out =
              FileChannel.open(piece.file(), StandardOpenOption.WRITE, NOFOLLOW_LINKS)) {
            // The kernel admits one writer to a file, and the others would spin.
            synchronized (piece.entry()) {
              Slices.write(out, (long) piece.index() * FileSet.PIECE_BYTES, bytes);
            }
          }
          progress.at(done.addAndGet(bytes.length), total);
        });
  }
}
