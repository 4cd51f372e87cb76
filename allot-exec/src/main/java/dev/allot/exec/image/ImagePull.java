package dev.allot.exec.image;

import static dev.allot.env.Room.mostMarginBytes;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.allot.exec.host.Folders;
import dev.allot.exec.limit.DiskUse;
import dev.allot.exec.linux.Architecture;
import dev.allot.exec.linux.FreeSpace;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One try at copying an image into a new folder, and unpacking it there. */
final class ImagePull {
  private static final String PLATFORM =
      Architecture.HOST == Architecture.X86_64 ? "linux/amd64" : "linux/arm64";
  private static final Duration LONGEST_STALL = Duration.ofMinutes(2);

  /** Measuring a large tree takes seconds, and gets this part of the time. */
  private static final int MEASURING_PARTS = 10;

  /** The store takes no team's tasks once its margin is touched, so a pull stops well before. */
  private static final int MARGINS_KEPT = 2;

  /** Hears how much the folder holds, and throws if that is too much. */
  interface Room {
    void take(long bytes) throws ImageFailure;
  }

  /** The pull has reached the part of the disk that is kept for the peer's store. */
  static final class DiskFull extends IOException {
    private static final long serialVersionUID = 1;
  }

  private final Path folder;
  private final Room room;
  private long bytes;
  private long changedAtNanos = System.nanoTime();
  private long measureAtNanos = changedAtNanos;

  ImagePull(Path folder, Room room) {
    this.folder = folder;
    this.room = room;
  }

  /**
   * @param config the image's configuration, as skopeo gives it
   * @param source the words that give {@code skopeo copy} its source
   */
  UnpackedImage run(byte[] config, List<String> source)
      throws IOException, ImageFailure, InterruptedException {
    JsonNode described = new ObjectMapper().readTree(config);
    String platform = described.path("os").asText() + "/" + described.path("architecture").asText();
    if (!platform.equals(PLATFORM)) {
      throw new ImageFailure(
          "it is built for %s, and its peer is %s".formatted(platform, PLATFORM));
    }
    Folders.wipe(folder);
    Path layout = Folders.create(folder, "rwx------").resolve("layout");
    Path root = folder.resolve("root");
    // Older releases of umoci read no zstd.
    List<String> copy =
        new ArrayList<>(List.of("skopeo", "copy", "--quiet", "--dest-compress-format=gzip"));
    copy.add("--remove-signatures");
    copy.addAll(source);
    copy.add("oci:" + layout + ":image");
    var _ = ImageTool.run(copy, this::watch);
    String image = "--image=" + layout + ":image";
    var _ =
        ImageTool.run(
            List.of("umoci", "--log=error", "raw", "unpack", "--rootless", image, root.toString()),
            this::watch);
    Folders.wipe(layout);
    if (!Files.isDirectory(root, NOFOLLOW_LINKS)) {
      throw new ImageFailure("its root is not a folder");
    }
    try {
      openToAll(root);
    } catch (FileSystemException e) {
      throw new ImageFailure("one of its files cannot be used: " + e.getReason());
    }
    room.take(DiskUse.bytesUnder(folder));
    return new UnpackedImage(root, variablesIn(described));
  }

  private void watch() throws IOException, ImageFailure {
    long floorBytes = MARGINS_KEPT * mostMarginBytes(folder.toFile().getTotalSpace());
    if (FreeSpace.of(folder).bytes() < floorBytes) {
      room.take(DiskUse.bytesUnder(folder));
      throw new DiskFull();
    }
    long now = System.nanoTime();
    if (now - measureAtNanos < 0) {
      return;
    }
    long found = DiskUse.bytesUnder(folder);
    measureAtNanos = now + MEASURING_PARTS * (System.nanoTime() - now);
    if (found != bytes) {
      bytes = found;
      changedAtNanos = now;
      room.take(found);
    } else if (now - changedAtNanos > LONGEST_STALL.toNanos()) {
      throw new ImageFailure("its pull made no progress");
    }
  }

  /** An image's accounts mean nothing here, so any task may read what any of them could. */
  private static void openToAll(Path path) throws IOException {
    if (Files.isSymbolicLink(path)) {
      return;
    }
    boolean isFolder = Files.isDirectory(path);
    boolean runs = ((int) Files.getAttribute(path, "unix:mode") & 0111) != 0;
    Files.setAttribute(path, "unix:mode", isFolder || runs ? 0755 : 0644);
    if (isFolder) {
      for (Path entry : Folders.list(path)) {
        openToAll(entry);
      }
    }
  }

  private static Map<String, String> variablesIn(JsonNode described) {
    Map<String, String> variables = new HashMap<>();
    for (JsonNode each : described.path("config").path("Env")) {
      String[] parts = each.asText().split("=", 2);
      if (parts.length == 2) {
        variables.put(parts[0], parts[1]);
      }
    }
    return variables;
  }
}
