package dev.allot.cli.local;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.allot.api.Json;
import dev.allot.api.Lanes;
import dev.allot.client.process.CallingProcess;
import dev.allot.exec.isolation.Exposure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/**
 * The files of a local pool: its key, its lanes, its manifest, its file store and a folder for each
 * peer.
 */
final class PoolFolder {
  static final String FILE_STORE = "file-store";

  private static final int FORMAT_VERSION = 1;
  private static final String MANIFEST_FILE = "pool.json";
  private static final String KEY_FILE = "pool.key";
  private static final String LANES_FILE = "lanes.json";
  private static final List<String> OWN_FILES =
      List.of(KEY_FILE, LANES_FILE, MANIFEST_FILE, FILE_STORE);
  private static final ObjectMapper JSON = Json.builder().build();

  /** All that another process needs to take charge of the pool. */
  record Manifest(int version, String token, PoolOptions options, List<LocalPeer.Plan> peers) {}

  private final Path dir;

  PoolFolder(Path dir) {
    this.dir = CallingProcess.current().folder().resolve(dir);
  }

  Path path() {
    return dir;
  }

  Path keyFile() {
    return dir.resolve(KEY_FILE);
  }

  Path ofPeer(int index) {
    return dir.resolve("peer-" + index);
  }

  boolean hasManifest() {
    return Files.exists(dir.resolve(MANIFEST_FILE));
  }

  /**
   * Makes the folder if it is missing, and refuses one that holds another pool or that a running
   * task can read.
   */
  void create() {
    try {
      Files.createDirectories(dir.resolve("..").normalize());
      Files.createDirectories(dir, permissions("rwx------"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (OWN_FILES.stream().map(dir::resolve).anyMatch(Files::exists)) {
      throw new LocalPoolException(dir + " already holds a pool's files");
    }
    try {
      Exposure.requireHidden(dir);
    } catch (IOException e) {
      throw new LocalPoolException(String.valueOf(e.getMessage()));
    }
  }

  Manifest readManifest() {
    Manifest manifest;
    try {
      manifest = JSON.readValue(dir.resolve(MANIFEST_FILE).toFile(), Manifest.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (manifest.version() != FORMAT_VERSION) {
      throw new LocalPoolException(dir + " holds a pool of another version of allot");
    }
    return manifest;
  }

  void writeManifest(String token, PoolOptions options, List<LocalPeer.Plan> peers) {
    writePrivately(MANIFEST_FILE, new Manifest(FORMAT_VERSION, token, options, peers));
  }

  Path writeLanes(Lanes lanes) {
    return writePrivately(LANES_FILE, lanes);
  }

  /** Deletes the pool's own files, and then the folder if that leaves it empty. */
  void delete() {
    OWN_FILES.stream().map(dir::resolve).forEach(FolderChores::delete);
    var _ = dir.toFile().delete();
  }

  private Path writePrivately(String name, Object value) {
    try {
      Path draft = Files.createTempFile(dir, name, ".tmp", permissions("rw-------"));
      JSON.writeValue(draft.toFile(), value);
      return Files.move(draft, dir.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static FileAttribute<?> permissions(String modes) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(modes));
  }
}
