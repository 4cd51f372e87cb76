package dev.allot.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.allot.api.ApiException;
import dev.allot.api.FileSet;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;

/** Writes a set's files to a local folder. It follows no link that is already there. */
public final class Unpacker {
  private static final String DRAFT = ".allot-";
  private static final Pattern DRAFT_NAME = Pattern.compile("\\.allot-[0-9a-f]{64}");

  /** A draft that was not written to for this long was left by a run that was killed. */
  private static final Duration DRAFT_LIFE = Duration.ofDays(1);

  /** Hears of each file, link and folder that was made, once it is complete. */
  public interface Made {
    void accept(Path path, FileSet.Entry entry) throws IOException;
  }

  /** Gives the bytes that have a digest, after checking them. */
  public interface Source {
    byte[] read(String digest) throws IOException;
  }

  private record Piece(Path file, FileSet.Entry entry, int index) {
    int bytes() {
      return entry.bytesOfPiece(index);
    }
  }

  private final Source source;
  private final Throttle throttle;
  private final Packer.Progress progress;
  private final Made onMade;

  /** All files that have no time get this one, so that their order is not left to chance. */
  private final FileTime began = FileTime.from(Instant.now());

  public Unpacker(Source source, Throttle throttle, Packer.Progress progress, Made onMade) {
    this.source = source;
    this.throttle = throttle;
    this.progress = progress;
    this.onMade = onMade;
  }

  /**
   * Replaces files of the same names, each only once all have arrived. Several runs may write to
   * one folder at once.
   */
  public static void unpack(FileSet set, Path folder, Depot depot, Packer.Progress progress)
      throws IOException {
    new Unpacker(depot::piece, Throttle.open(), progress, (_, _) -> {})
        .replace(set, Files.createDirectories(folder));
  }

  private void replace(FileSet set, Path folder) throws IOException {
    makeFolders(set, folder);
    UUID run = UUID.randomUUID();
    Map<Path, FileSet.Entry> drafts = new HashMap<>();
    for (FileSet.Entry entry : set.entries()) {
      if (!entry.namesFolder()) {
        String name = DRAFT + FileSets.digest((run + entry.path()).getBytes(UTF_8));
        drafts.put(folder.resolve(entry.path()).resolveSibling(name), entry);
      }
    }
    for (Path used :
        drafts.keySet().stream().map(each -> each.resolveSibling(".")).distinct().toList()) {
      deleteOldDrafts(used);
    }
    try {
      create(drafts);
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
  }

  private static void deleteOldDrafts(Path folder) throws IOException {
    try (var drafts =
        Files.newDirectoryStream(
            folder, file -> DRAFT_NAME.matcher(file.getFileName().toString()).matches())) {
      for (Path draft : drafts) {
        var changed = (FileTime) Files.getAttribute(draft, "unix:ctime", NOFOLLOW_LINKS);
        if (changed.toInstant().plus(DRAFT_LIFE).isBefore(Instant.now())) {
          Files.deleteIfExists(draft);
        }
      }
    } catch (NoSuchFileException _) {
      // Another run is at work here, and has seen to it.
    }
  }

  /**
   * Adds the set to a folder that nobody uses yet. Throws {@link ApiException} if that has another
   * file under one of its paths.
   */
  public void add(FileSet set, Path folder) throws IOException {
    try {
      makeFolders(set, folder);
    } catch (FileAlreadyExistsException e) {
      throw FileSets.clash(folder.relativize(Path.of(e.getFile())).toString());
    }
    Map<Path, FileSet.Entry> fresh = new LinkedHashMap<>();
    for (FileSet.Entry entry : set.entries()) {
      Path path = folder.resolve(entry.path());
      if (!Files.exists(path, NOFOLLOW_LINKS)) {
        fresh.put(path, entry);
      } else if (!entry.namesFolder() && !holds(path, entry)) {
        throw FileSets.clash(entry.path());
      }
    }
    create(fresh);
  }

  private static boolean holds(Path path, FileSet.Entry entry) throws IOException {
    if (entry.link() != null) {
      return Files.isSymbolicLink(path)
          && Files.readSymbolicLink(path).equals(Path.of(entry.link()));
    }
    if (!Files.isRegularFile(path, NOFOLLOW_LINKS)
        || Files.getPosixFilePermissions(path).contains(PosixFilePermission.OWNER_EXECUTE)
            != entry.mayRun()) {
      return false;
    }
    try (InputStream in = Files.newInputStream(path, NOFOLLOW_LINKS)) {
      for (int i = 0; i < entry.digests().size(); i++) {
        Parallel.checkInterrupt();
        if (!FileSets.digest(in.readNBytes(entry.bytesOfPiece(i))).equals(entry.digests().get(i))) {
          return false;
        }
      }
      return in.read() < 0;
    }
  }

  /** Makes those that the set lists, and those above its entries. */
  private void makeFolders(FileSet set, Path root) throws IOException {
    FileSet.Entry previous = null;
    for (FileSet.Entry entry : set.inTreeOrder()) {
      Parallel.checkInterrupt();
      for (String name : entry.foldersAfter(previous).toList()) {
        Path folder = root.resolve(name);
        try {
          onMade.accept(Files.createDirectory(folder), FileSet.Entry.folder(name));
        } catch (FileAlreadyExistsException _) {
          if (!Files.isDirectory(folder, NOFOLLOW_LINKS)) {
            throw new FileAlreadyExistsException(
                folder.toString(), null, "a file or a link is in the way of a folder");
          }
        }
      }
      previous = entry;
    }
  }

  /** Creates these files and links, none of which may exist. */
  private void create(Map<Path, FileSet.Entry> files) throws IOException {
    List<Piece> pieces = new ArrayList<>();
    for (var file : files.entrySet()) {
      Parallel.checkInterrupt();
      FileSet.Entry entry = file.getValue();
      if (entry.link() != null) {
        Files.createSymbolicLink(file.getKey(), Path.of(entry.link()));
      } else {
        Files.createFile(
            file.getKey(),
            PosixFilePermissions.asFileAttribute(
                PosixFilePermissions.fromString(entry.mayRun() ? "rwxrwxrwx" : "rw-rw-rw-")));
      }
      for (int i = 0; i < entry.digests().size(); i++) {
        pieces.add(new Piece(file.getKey(), entry, i));
      }
    }
    long total = files.values().stream().mapToLong(FileSet.Entry::bytes).sum();
    var done = new AtomicLong();
    throttle.move(
        pieces,
        Piece::bytes,
        piece -> {
          write(piece);
          progress.at(done.addAndGet(piece.bytes()), total);
        });
    for (var file : files.entrySet()) {
      Long mtimeMs = file.getValue().mtimeMs();
      if (file.getValue().link() == null) {
        Files.getFileAttributeView(file.getKey(), BasicFileAttributeView.class, NOFOLLOW_LINKS)
            .setTimes(mtimeMs == null ? began : FileTime.fromMillis(mtimeMs), began, null);
      }
      onMade.accept(file.getKey(), file.getValue());
    }
  }

  private void write(Piece piece) throws IOException {
    byte[] bytes = source.read(piece.entry().digests().get(piece.index()));
    if (bytes.length != piece.bytes()) {
      throw ApiException.invalid(piece.entry().path() + ": its pieces do not add up to its size");
    }
    try (FileChannel out =
        FileChannel.open(piece.file(), StandardOpenOption.WRITE, NOFOLLOW_LINKS)) {
      // The kernel admits one writer to a file, and the others would spin.
      synchronized (piece.entry()) {
        Slices.write(out, (long) piece.index() * FileSet.PIECE_BYTES, bytes);
      }
    }
  }
}
