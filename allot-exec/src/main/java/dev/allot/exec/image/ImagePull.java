package dev.allot.exec.image;

import static dev.allot.env.Room.mostMarginBytes;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.allot.exec.host.Folders;
import dev.allot.exec.limit.DiskUse;
import dev.allot.exec.linux.Architecture;
import dev.allot.exec.linux.FreeSpace;
import dev.allot.spec.ImageName;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Copies an image into a new folder, and unpacks it there. */
final class ImagePull {
  static final String PLATFORM =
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

  /** One try, which starts afresh. Returns the image's configuration. */
  JsonNode fetch(Registries registries, ImageName.InRegistry image, String lane)
      throws IOException, ImageFailure, InterruptedException {
    JsonNode described = suitable(registries.inspect(image, lane, "--config"));
    begin();
    List<String> source = new ArrayList<>(registries.sourceOf(image, lane));
    if (image.tag() != null && Files.exists(SignaturePolicy.OF_HOST.file())) {
      JsonNode policy = SignaturePolicy.OF_HOST.boundTo(image.byTag());
      OciLayout.JSON.writeValue(folder.resolve("policy.json").toFile(), policy);
      source.addFirst("--policy=policy.json");
    }
    try {
      copy(source);
    } catch (ImageFailure e) {
      throw ImageFailure.ofRegistry(requireNonNull(e.getMessage()));
    }
    return described;
  }

  /** Returns the image's configuration. */
  JsonNode fetch(OciLayout sent, @Nullable String tag)
      throws IOException, ImageFailure, InterruptedException {
    begin();
    SentLayout.select(sent, tag, new OciLayout(folder.resolve("sent")));
    List<String> inspect = List.of("skopeo", "inspect", "--config", "oci:sent");
    JsonNode described = suitable(ImageTool.run(folder, inspect, ImageTool.briefly()));
    copy(List.of("oci:sent"));
    return described;
  }

  private void begin() throws IOException {
    Folders.wipe(folder);
    var _ = Folders.create(folder, "rwx------");
    changedAtNanos = System.nanoTime();
  }

  private static JsonNode suitable(byte[] config) throws IOException, ImageFailure {
    JsonNode described = OciLayout.JSON.readTree(config);
    if (!platformOf(described).equals(PLATFORM)) {
      throw new ImageFailure(
          "it is built for %s, and its peer is %s".formatted(platformOf(described), PLATFORM));
    }
    return described;
  }

  static String platformOf(JsonNode described) {
    return described.path("os").asText() + "/" + described.path("architecture").asText();
  }

  private void copy(List<String> source) throws IOException, ImageFailure, InterruptedException {
    // Older releases of umoci read no zstd.
    List<String> copy =
        new ArrayList<>(List.of("skopeo", "copy", "--quiet", "--dest-compress-format=gzip"));
    copy.add("--remove-signatures");
    copy.addAll(source);
    copy.add("oci:layout:" + OciLayout.TAG);
    var _ = ImageTool.run(folder, copy, this::watch);
  }

  UnpackedImage unpack(JsonNode described) throws IOException, ImageFailure, InterruptedException {
    Path layout = folder.resolve("layout");
    Path root = folder.resolve("root");
    var repair = new LayerRepair(new OciLayout(layout), room, this::watch);
    if (repair.uncoverZstd()) {
      Path first = Files.move(layout, folder.resolve("zstd"));
      // The host's policy has judged the image already, and may refuse any local layout.
      copy(List.of("--insecure-policy", "oci:zstd"));
      Folders.wipe(first);
    }
    repair.run();
    String image = "--image=layout:" + OciLayout.TAG;
    var _ =
        ImageTool.run(
            folder,
            List.of("umoci", "--log=error", "raw", "unpack", "--rootless", image, "root"),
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
