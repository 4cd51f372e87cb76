package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import dev.allot.files.FileSets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a lane's objects for the pool's newest backup. The first sweep after a backup lists all
 * that it leaves, and later sweeps spare those until there is another backup.
 */
final class BackupHold {
  private static final String NOTES = "backup/";
  private static final String NEWEST = NOTES + "newest";
  private static final int KEYS_PER_LIST = 40_000;

  /** The time is by the store's clock. */
  record Backup(String name, long notedAtMs) {}

  private final ObjectStore store;
  private final String folder;
  private final String end;
  private final String spared;
  private final List<String> unlisted = new ArrayList<>();
  private final boolean due;
  private final long notedAtMs;
  private boolean whole;
  private final long sparedBytes;

  BackupHold(ObjectStore store, ObjectKeys keys, @Nullable Backup backup, LaneCensus census)
      throws IOException {
    this.store = store;
    folder = keys.backups() + (backup == null ? "none" : backup.name()) + "/";
    end = folder + "end";
    spared = keys.backups() + "spared";
    notedAtMs = backup == null ? census.newestAtMs : backup.notedAtMs();
    boolean listed = backup != null && store.has(end);
    due = !listed && backup != null && census.oldestAtMs <= backup.notedAtMs();
    whole = due || listed;
    byte[] count = backup == null ? null : store.get(spared);
    sparedBytes =
        count == null ? 0 : requireNonNullElse(Longs.tryParse(new String(count, UTF_8)), 0L);
  }

  /** A full store must hear of it too, as it frees what the last backup kept. */
  static void noteBackup(WatchedStore store) throws IOException {
    store.recognize();
    Ballast.putEvenIfFull(store.unwatched(), NEWEST, UUID.randomUUID().toString().getBytes(UTF_8));
  }

  static @Nullable Backup newest(ObjectStore store) throws IOException {
    for (ObjectStore.Listed note : store.list(NOTES)) {
      if (note.key().equals(NEWEST)) {
        byte[] text = store.get(NEWEST);
        if (text == null) {
          throw NeededObjects.unreadable(NEWEST);
        }
        return new Backup(FileSets.digest(text), note.writtenAtMs());
      }
    }
    return null;
  }

  /** Whether the lane has yet to be swept after the backup. */
  boolean isDue() {
    return due;
  }

  boolean exists() {
    return whole && !due;
  }

  /** What only the backup kept at the last sweep. It is no part of the lane's quota. */
  long sparedBytes() {
    return sparedBytes;
  }

  /**
   * Whether this is a list of an earlier backup, and not of one that only another sweeper knows.
   */
  boolean supersedes(ObjectStore.Listed list) {
    return !list.key().startsWith(folder)
        && !list.key().equals(spared)
        && list.writtenAtMs() <= notedAtMs;
  }

  void addHeldTo(NeededObjects held) throws IOException {
    for (ObjectStore.Listed list : whole ? store.list(folder) : List.<ObjectStore.Listed>of()) {
      if (ObjectKeys.isFinished(list.key())) {
        new String(CheckedRead.ofListed(store, list.key()), UTF_8).lines().forEach(held::add);
      }
    }
  }

  /** Hears of each object that the pool itself keeps. */
  void inUse(String key) {
    if (due && unlisted.add(key) && unlisted.size() == KEYS_PER_LIST) {
      writeList();
    }
  }

  void endOfListing() {
    if (due) {
      writeList();
      write(end, new byte[1]);
    }
  }

  void endOfSweep(long bytesSpared) {
    write(spared, Long.toString(bytesSpared).getBytes(UTF_8));
  }

  private void writeList() {
    if (!unlisted.isEmpty()) {
      byte[] list = String.join("\n", unlisted).getBytes(UTF_8);
      write(folder + FileSets.digest(list), list);
      unlisted.clear();
    }
  }

  private void write(String key, byte[] bytes) {
    try {
      if (whole) {
        store.put(key, bytes);
      }
    } catch (IOException | RuntimeException _) {
      // A store that is full must still be swept. The next sweep tries again.
      whole = false;
    }
  }
}
