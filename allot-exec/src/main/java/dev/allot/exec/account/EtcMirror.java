package dev.allot.exec.account;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.allot.exec.host.Folders;
import dev.allot.exec.host.Stamp;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.mount.CellFiles;
import dev.allot.exec.mount.Mounts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotLinkException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * An {@code /etc} of links to the host's, where only the mounted copies of {@link LaneNames} name a
 * lane. The kernel drops a mount when the host replaces the file under it, and the task would have
 * no name until the next. Here the copies lie on files that nobody replaces.
 */
public final class EtcMirror {
  public static final Path ETC = Path.of("/etc");
  private static final Path NAME = ETC.getFileName();
  private static final Pattern READS_RECORDS =
      Pattern.compile("^\\s*passwd:[^#\\n]*\\bsystemd\\b", Pattern.MULTILINE);

  /** Stands in for the root, so that relative links which lead out of the host's still arrive. */
  private static final Path ROOT = Path.of(".host");

  private final Path folder;
  private final Map<Path, Path> links = new HashMap<>();
  private Stamp listed;

  public EtcMirror(Path parent) throws IOException {
    folder = Folders.create(parent.resolve(NAME), "rwxr-xr-x");
    Path root = Folders.create(folder.resolve(ROOT), "rwxr-xr-x");
    Folders.create(root.resolve(NAME), "rwxr-xr-x");
    for (Path top : Folders.list(Path.of("/"))) {
      Path link = root.resolve(top.getFileName());
      if (!top.equals(ETC) && !Files.isSymbolicLink(link)) {
        Files.createSymbolicLink(link, top);
      }
    }
    for (Path list : LaneNames.LISTS) {
      // An inherited cell has a mount on it.
      if (Files.notExists(folder.resolve(list.getFileName()))) {
        Folders.replace(folder.resolve(list.getFileName()), "", "rw-r--r--");
      }
    }
    listed = relink();
  }

  /** False where the C library falls back on the host's own record of the lane. */
  public static boolean isNeeded() {
    try {
      return !READS_RECORDS
          .matcher(Files.readString(ETC.resolve("nsswitch.conf"), ISO_8859_1))
          .find();
    } catch (IOException _) {
      return true;
    }
  }

  /** Takes in the entries that have come or gone. A file's new content shows by itself. */
  public synchronized void refresh() throws IOException {
    if (!listed.holds()) {
      listed = relink();
    }
  }

  private Stamp relink() throws IOException {
    Stamp stamp = Stamp.of(ETC);
    Map<Path, Path> gone = new HashMap<>(links);
    for (Path entry : Folders.list(ETC)) {
      Path name = entry.getFileName();
      Path target = targetFor(entry);
      if (!LaneNames.LISTS.contains(entry)
          && !name.equals(ROOT)
          && !target.equals(gone.remove(name))) {
        Path draft = folder.resolve(ROOT).resolve(".draft");
        Files.deleteIfExists(draft);
        Files.createSymbolicLink(draft, target);
        Files.move(draft, folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        links.put(name, target);
      }
    }
    for (Path name : gone.keySet()) {
      Files.deleteIfExists(folder.resolve(name));
      links.remove(name);
    }
    return stamp;
  }

  /** A link is copied as it is, since programs read the time zone from one. */
  private static Path targetFor(Path entry) throws IOException {
    try {
      return Files.readSymbolicLink(entry);
    } catch (NotLinkException | NoSuchFileException _) {
      return ROOT.resolve(NAME).resolve(entry.getFileName());
    }
  }

  /** Adds the call that puts it in a new cell's folder, before the peer's data is hidden there. */
  public void offer(CallList list, CellFiles cell) throws IOException {
    Mounts.bind(list, folder, Files.createDirectory(cell.onHost().resolve(NAME)));
  }

  /** Adds the calls that make it the cell's. What the cell hides in the host's stays hidden. */
  public static void adopt(CallList list, CellFiles cell) {
    Path offered = cell.inside().resolve(NAME);
    Mounts.bind(list, ETC, offered.resolve(ROOT).resolve(NAME));
    Mounts.bind(list, offered, ETC);
  }
}
