package dev.allot.node.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.env.NodeId;
import dev.allot.node.log.Failures;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;

/**
 * A random id, kept outside the data folders, from which each folder's node id is made. The
 * machine's own ids go in too, as clones of an image or hosts with one home folder share the file.
 */
public record NodeIdFile(Path file, List<Path> machineIds) {
  /**
   * In a data folder, the path of the file that its node id was made from. It is no link, as a
   * backup that follows links would take the id along.
   */
  static final String NOTE = "node-id-path";

  public NodeIdFile(Path file) {
    this(file, List.of(Path.of("/etc/machine-id"), Path.of("/sys/class/dmi/id/product_uuid")));
  }

  /**
   * The folder must exist. It goes on using the file that it began with, since the place of {@code
   * file} depends on how the peer is started.
   */
  public NodeId idOf(Path folder) throws IOException {
    Path note = folder.resolve(NOTE);
    var name = new StringBuilder(readNoted(note));
    machineIds.forEach(id -> name.append('\n').append(idIn(id)));
    return NodeId.named(name + "\n" + folder.toRealPath());
  }

  private String readNoted(Path note) throws IOException {
    try {
      return read(Path.of(Files.readString(note)));
    } catch (IOException | InvalidPathException _) {
      String id = readOrDraw();
      // A file that is missing now may be on a file system that is mounted later.
      if (!Files.exists(note)) {
        write(note);
      }
      return id;
    }
  }

  private void write(Path note) {
    try {
      DurableFiles.replace(note, UTF_8.encode(file.toAbsolutePath().toString()));
    } catch (IOException _) {
      // A peer must start on a full disk, and its next start tries again.
    }
  }

  private String readOrDraw() throws IOException {
    try {
      if (!Files.exists(file)) {
        draw();
      }
      return read(file);
    } catch (IOException e) {
      throw new IOException(
          "cannot keep a node id in %s: %s; set XDG_STATE_HOME to a lasting folder, or give --node-id"
              .formatted(file, Failures.reason(e)),
          e);
    }
  }

  private static String read(Path file) throws IOException {
    return Files.readString(file, ISO_8859_1).strip();
  }

  /** Peers that start together must all read the one that is linked first. */
  private void draw() throws IOException {
    Path folder = Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
    Path draft = Files.createTempFile(folder, "node-id", ".new");
    try {
      Files.writeString(draft, UUID.randomUUID() + "\n", StandardOpenOption.SYNC);
      Files.createLink(file, draft);
    } catch (FileAlreadyExistsException _) {
      // Another peer was first.
    } finally {
      Files.delete(draft);
    }
    DurableFiles.syncFolder(folder);
  }

  private static String idIn(Path file) {
    try {
      return Files.readString(file).strip();
    } catch (IOException _) {
      // Containers may have neither id, and only root may read the firmware's.
      return "";
    }
  }
}
