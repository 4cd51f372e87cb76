package dev.allot.node.disk;

import dev.allot.env.DiskException;
import dev.allot.node.log.Failures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** The folder {@code damaged}, where each damaged store lies as it was found, under a number. */
final class DamagedStores {
  private final Path store;
  private final Path folder;

  DamagedStores(Path store) {
    this.store = store;
    folder = store.resolveSibling("damaged");
  }

  /** One rename, so that a crash cannot leave half a store that looks whole. */
  Path moveStore() {
    try {
      Path place = nextPlace();
      Files.move(store, place, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncParent(place);
      DurableFiles.syncParent(store);
      return place;
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /**
   * Keeps the files of a store that goes on from a tear. Links take no room, and neither RocksDB
   * nor the redo log overwrites an old file. The reserve is taken away, as its writes would follow
   * a gap.
   */
  Path linkStore() {
    try {
      Path place = Files.createDirectory(nextPlace());
      try (var files = Files.newDirectoryStream(store)) {
        for (Path file : files) {
          Files.createLink(place.resolve(file.getFileName()), file);
        }
      }
      DurableFiles.syncFolder(place);
      DurableFiles.syncParent(place);
      DurableFiles.syncParent(folder);
      Files.deleteIfExists(store.resolve(Reserve.FILE));
      DurableFiles.syncFolder(store);
      return place;
    } catch (IOException e) {
      throw failure(e);
    }
  }

  Path folder() {
    return folder;
  }

  private Path nextPlace() throws IOException {
    DurableFiles.makePrivateFolder(folder);
    int number = 1;
    while (Files.exists(folder.resolve(Integer.toString(number)))) {
      number++;
    }
    return folder.resolve(Integer.toString(number));
  }

  private DiskException failure(IOException cause) {
    return new DiskException(
        "cannot set " + store + " aside: " + Failures.reason(cause), false, cause);
  }
}
