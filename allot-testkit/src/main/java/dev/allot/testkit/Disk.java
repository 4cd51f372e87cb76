package dev.allot.testkit;

import com.google.common.primitives.Ints;
import dev.allot.env.Mutation;
import dev.allot.env.Release;
import dev.allot.env.Room;
import dev.allot.env.StateFile;
import dev.allot.env.Store;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A machine's data folder: a store and some state files. Wipe it or restore it only while the
 * machine runs no process; the other faults may strike at any time.
 */
public final class Disk {
  static final String STAMP = "format";

  private static final long MIN_SYNC_MICROS = 300;
  private static final long MAX_SYNC_MICROS = 700;
  private static final double SLOW_SYNC_CHANCE = 0.01;
  private static final long MAX_SLOW_SYNC_MICROS = 4000;

  public final RowCache cache = new RowCache();

  private final SplittableRandom random;
  final Consumer<List<Mutation>> onDurable;

  /** Null until a store is opened. */
  @Nullable StoreRows rows;

  final Map<String, byte[]> files = new TreeMap<>();
  final ArrayDeque<Map.Entry<String, byte[]>> unsyncedFiles = new ArrayDeque<>();
  final Set<String> damagedFiles = new TreeSet<>();
  Runnable onDamage = () -> {};
  Runnable onRoomChanged = () -> {};
  Room room = Room.AMPLE;
  long marginBytes = 1 << 30;
  boolean storeDamaged;
  boolean logTorn;
  boolean copied;
  boolean keepsDamagedStore;
  boolean full;
  long syncs;
  long bytesTouched;

  long rowsTouched;
  long hungUntilMicros;
  int failingFileReads;
  int mostFileBytes = Integer.MAX_VALUE;
  private long extraSyncMicros;
  private long syncDelayMicros;

  Disk(SplittableRandom random, Consumer<List<Mutation>> onDurable) {
    this.onDurable = onDurable;
    this.random = random;
  }

  /** Makes every row one that must be read from the disk. */
  public void dropCache() {
    if (rows != null) {
      cache.drop(rows.scan(new byte[0], new byte[] {-1, -1}, Integer.MAX_VALUE, Integer.MAX_VALUE));
    }
  }

  public void wipe() {
    restore(new Snapshot(null, Map.of()));
  }

  /** A state file's durable content, if any. It ignores damage. */
  public byte @Nullable [] file(String name) {
    return files.get(name);
  }

  /** Rewrites a state file, as an operator's command does while no process runs. */
  public void editFile(String name, UnaryOperator<byte[]> edit) {
    files.computeIfPresent(name, (_, content) -> edit.apply(content));
  }

  /** What is durable now. */
  public Snapshot snapshot() {
    return new Snapshot(rows == null ? null : rows.copySynced(), new TreeMap<>(files));
  }

  /** Puts back an earlier state, which looks perfectly valid. */
  public void restore(Snapshot snapshot) {
    rows = snapshot.rows == null ? null : snapshot.rows.copySynced();
    files.clear();
    files.putAll(snapshot.files);
    damagedFiles.clear();
    storeDamaged = false;
    logTorn = false;
    keepsDamagedStore = false;
    copied = false;
  }

  /** As {@link #restore}, but file by file, which shows. */
  public void copyBack(Snapshot snapshot) {
    restore(snapshot);
    copied = true;
  }

  /** Takes the store alone back to an earlier state, and lets it know that writes are missing. */
  public void tearLog(Snapshot backTo) {
    rows = backTo.rows == null ? new StoreRows() : backTo.rows.copySynced();
    logTorn = true;
  }

  /** What the store reports. It can still be written. */
  public void setMarginBytes(long bytes) {
    marginBytes = bytes;
  }

  public void setRoom(Room left) {
    room = left;
    onRoomChanged.run();
  }

  /** Makes each sync take up to this much longer; zero ends it. */
  public void setSlowMs(long extraMs) {
    extraSyncMicros = extraMs * 1000;
  }

  /** The next so many reads of a state file fail, and harm nothing. */
  public void failFileReads(int count) {
    failingFileReads = count;
  }

  /** No sync that begins before then ends before then. */
  public void hangUntilMs(long worldMs) {
    hungUntilMicros = worldMs * 1000;
  }

  /** Leaves the state files only the room that they keep, as a disk that has just filled does. */
  public void stopStateFilesGrowing() {
    mostFileBytes = StateFile.ROOM_BYTES;
  }

  /** Makes each sync take exactly this much longer; zero ends it. */
  public void setSyncDelayMs(long delayMs) {
    syncDelayMicros = delayMs * 1000;
  }

  /** While it is full, writes to the store throw and writes to state files never finish. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** Makes the store, if there is one, unreadable until it is salvaged. */
  public void damageStore() {
    storeDamaged = rows != null;
    onDamage.run();
  }

  /** Makes each state file unreadable until it is written again. */
  public void damageStateFiles() {
    damagedFiles.addAll(files.keySet());
  }

  /** The row as the worst crash would leave it. For checkers: it ignores damage. */
  public byte @Nullable [] getSynced(byte[] key) {
    return rows == null ? null : rows.getSynced(key);
  }

  /** The rows as the process reads them, synced or not. For checkers: it ignores damage. */
  public List<Store.Row> scan(byte[] from, byte[] to) {
    return rows == null ? List.of() : rows.scan(from, to, Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  public boolean storeDamaged() {
    return storeDamaged || logTorn;
  }

  /** Whether the files of a damaged store have been set aside, and are still there. */
  public boolean keepsDamagedStore() {
    return keepsDamagedStore;
  }

  public boolean hasStore() {
    return rows != null;
  }

  /** How many syncs it has done. */
  public long syncs() {
    return syncs;
  }

  /** Counts a sync, and says how long it takes. */
  long beginSync() {
    syncs++;
    long limit = random.nextDouble() < SLOW_SYNC_CHANCE ? MAX_SLOW_SYNC_MICROS : MAX_SYNC_MICROS;
    return syncDelayMicros + random.nextLong(MIN_SYNC_MICROS, limit + extraSyncMicros);
  }

  void finishFileWrite() {
    Map.Entry<String, byte[]> write = unsyncedFiles.remove();
    files.put(write.getKey(), write.getValue());
    damagedFiles.remove(write.getKey());
    copied &= write.getKey().equals(STAMP);
  }

  void loseUnsyncedWrites() {
    if (rows != null) {
      rows.lose(random.nextInt(rows.unsyncedWrites() + 1));
      rows.markSynced(rows.writes(), onDurable);
    }
    if (!unsyncedFiles.isEmpty() && random.nextBoolean()) {
      finishFileWrite();
    }
    unsyncedFiles.clear();
  }

  /** A disk's content at one moment. */
  public static final class Snapshot {
    private final @Nullable StoreRows rows;
    private final Map<String, byte[]> files;

    private Snapshot(@Nullable StoreRows rows, Map<String, byte[]> files) {
      this.rows = rows;
      this.files = files;
    }
  }

  /** The level that a release must reach to start on this disk. */
  public int stamp() {
    byte[] stamp = files.get(STAMP);
    return stamp == null ? Release.OWN.lowestLevel() : Ints.fromByteArray(stamp);
  }
}
