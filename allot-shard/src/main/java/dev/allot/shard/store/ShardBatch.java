package dev.allot.shard.store;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.allot.codec.Codec;
import dev.allot.env.Room;
import dev.allot.env.Store;
import dev.allot.replication.Change;
import dev.allot.replication.ShardLog;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The writes that the shard will append next, and what must wait until they are committed. */
public final class ShardBatch {
  /** Past this many, work gathers in the open batch. Only a shard that is busy gets that far. */
  private static final int MAX_UNCOMMITTED = 2;

  private static final int MAX_GATHERED_BYTES = 256 << 10;

  /**
   * Work that can wait does so past this much that is not committed. It is more than new tasks may
   * take, which thus never keep results out, and less than what makes the log refuse all calls.
   */
  private static final int MAX_UNCOMMITTED_BYTES = 12 << 20;

  /** Such work goes into one batch only up to this, which bounds the step that does it. */
  private static final int MAX_DEFERRABLE_BYTES = 512 << 10;

  private static final int MOST_DECODED = 4;

  public final ColdReads cold;

  private final ShardLog log;
  private final Runnable onDue;

  /** One for each key, from its committed value to its last. */
  private final Map<ByteBuffer, Change> changes = new LinkedHashMap<>();

  /** The shared values that replace those of some changes. */
  private final Map<ByteBuffer, Object> unencoded = new LinkedHashMap<>();

  private final Deque<Decoded> lately = new ArrayDeque<>();
  private final SequencedMap<Object, Runnable> deferred = new LinkedHashMap<>();
  private List<Runnable> onCommit = new ArrayList<>();
  private long number;
  private int bytes;
  private int uncommitted;
  private long appendedBytes;
  private boolean used;
  private boolean urgent;

  /** Something in it cannot wait. */
  private boolean pressing;

  private boolean unhurried;
  private boolean lost;
  private boolean withheld;

  private static final class LogLost extends RuntimeException {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Decoded(byte[] row, Object value) {}

  /** {@code onDue} is told when the batch may have become {@link #due}. */
  public ShardBatch(ShardLog log, Runnable onDue) {
    this.log = log;
    this.onDue = onDue;
    cold = new ColdReads(log, this::guarded);
  }

  public <T> @Nullable T get(byte[] key, Class<T> type) {
    byte[] value = read(key);
    return value == null ? null : Codec.PLAIN.decode(value, type);
  }

  /** As {@link #get}, for a large row that step after step reads. Nothing may change the value. */
  public <T> @Nullable T getShared(byte[] key, Class<T> type) {
    Object pending = unencoded.get(ByteBuffer.wrap(key));
    byte[] row = pending == null ? read(key) : null;
    if (row == null) {
      return type.cast(pending);
    }
    for (Decoded known : lately) {
      if (type.isInstance(known.value) && Arrays.equals(known.row, row)) {
        return type.cast(known.value);
      }
    }
    T value = Codec.PLAIN.decode(row, type);
    remember(row, value);
    return value;
  }

  /**
   * As {@link #put}, for such a row. A batch encodes it twice at most, however often it changes.
   */
  public void putShared(byte[] key, Object value) {
    Change pending = changes.get(ByteBuffer.wrap(key));
    if (pending == null || pending.after() == null) {
      remember(replace(key, read(key), value), value);
    } else {
      unencoded.put(ByteBuffer.wrap(key), value);
      use();
    }
  }

  private void remember(byte[] row, Object value) {
    lately.addFirst(new Decoded(row, value));
    if (lately.size() > MOST_DECODED) {
      lately.removeLast();
    }
  }

  /** The open batch's change of this key, or null. */
  private @Nullable Change changeOf(ByteBuffer key) {
    Object value = unencoded.remove(key);
    if (value != null) {
      byte[] row = Codec.PLAIN.encode(value);
      remember(row, value);
      merge(new Change(requireNonNull(changes.get(key)).key(), null, row));
    }
    return changes.get(key);
  }

  /** Reads a row that the shard's state says is there. */
  public byte[] require(byte[] key) {
    byte[] value = read(key);
    if (value == null) {
      throw rowMissing();
    }
    return value;
  }

  /** A log whose disk has failed reads as empty until it closes. On any other, this is a bug. */
  public RuntimeException rowMissing() {
    checkState(!log.live(), "a row that the shard counts on is missing");
    return new LogLost();
  }

  /**
   * Runs some of the shard's work. If the disk fails under it, or it throws, the state in memory
   * may be half changed, and the shard does nothing more.
   */
  public void guarded(Runnable action) {
    try {
      if (!lost && cold.rehearsing()) {
        cold.whole(() -> guarded(action));
      } else if (!lost) {
        action.run();
      }
    } catch (RuntimeException e) {
      stop(e);
    }
  }

  /** As {@link #guarded}, for a read. Null if the disk has failed. */
  public <T> @Nullable T unlessLost(Supplier<@Nullable T> read) {
    List<@Nullable T> found = new ArrayList<>(1);
    guarded(() -> found.add(read.get()));
    return found.isEmpty() ? null : found.getFirst();
  }

  private void stop(RuntimeException cause) {
    lost = true;
    if (!(cause instanceof LogLost)) {
      log.quarantine(cause);
    }
  }

  public Room room() {
    return log.room();
  }

  /** See {@link ShardLog#fullDisk}. */
  public @Nullable String fullDisk() {
    return log.fullDisk();
  }

  /** Reads rows that the open batch has not written, and that nothing writes meanwhile. */
  public void fetch(List<byte[]> keys, Consumer<List<Store.Row>> onFound) {
    log.fetch(keys, rows -> guarded(() -> onFound.accept(rows)));
  }

  /** Changes whenever the open batch is appended. */
  public long number() {
    return number;
  }

  public boolean writable() {
    return log.writable() && !lost && !withheld;
  }

  /** Keeps the shard from taking, starting or showing tasks, while its own writes go on. */
  public void withhold(boolean now) {
    withheld = now;
  }

  public boolean withheld() {
    return withheld;
  }

  public boolean lost() {
    return lost;
  }

  /** Sees only what has been appended. */
  public List<Store.Row> scan(byte[] from, byte[] to, int maxRows, int maxBytes) {
    return cold.read(new Store.Read(from, to, maxRows, maxBytes));
  }

  /** What a row that a scan found holds after the open batch. */
  public byte @Nullable [] latest(Store.Row row) {
    Change pending = changeOf(ByteBuffer.wrap(row.key()));
    return pending == null ? row.value() : pending.after();
  }

  /** It costs a read, of what it overwrites. */
  public void put(byte[] key, Object value) {
    replace(key, read(key), value);
  }

  /** As {@link #put}, without the read, for a key that has no row. Returns what is stored. */
  public byte[] insert(byte[] key, Object value) {
    return replace(key, null, value);
  }

  /** As {@link #insert}, for a row that holds {@code before}. */
  public byte[] replace(byte[] key, byte @Nullable [] before, Object value) {
    byte[] after = Codec.PLAIN.encode(value);
    add(new Change(key, before, after));
    return after;
  }

  public void delete(byte[] key) {
    add(new Change(key, read(key), null));
  }

  /** Deletes a row that was read as it is now, without reading it again. */
  public void delete(Store.Row row) {
    add(new Change(row.key(), row.value(), null));
  }

  /**
   * Does one task's share of work that may come for any number of tasks at once. That is now, or
   * else in turn as earlier writes commit, so no batch grows without bound. Work that still waits
   * under an equal name makes this a repeat, which is dropped.
   */
  public void whenThereIsRoom(Object name, Runnable work) {
    if (deferred.isEmpty() && hasRoomInThisStep()) {
      work.run();
    } else {
      deferred.putIfAbsent(name, work);
    }
  }

  private boolean hasRoomInThisStep() {
    return hasRoom() && bytes < MAX_DEFERRABLE_BYTES;
  }

  public boolean hasRoom() {
    return uncommittedBytes() < MAX_UNCOMMITTED_BYTES;
  }

  /** Writes a row in a batch of its own, ahead of the open one, which must not have that row. */
  void putAhead(byte[] key, byte[] row) {
    write(List.of(new Change(key, log.get(key), row)), () -> {});
  }

  private void write(List<Change> writes, Runnable onCommitted) {
    cold.written(writes);
    log.append(writes, onCommitted);
  }

  /** Runs once all that the shard now knows is on three disks, and it is still the owner. */
  public void afterCommit(Runnable action) {
    onCommit.add(action);
    use();
  }

  /** As {@link #afterCommit}, but ahead of the batch's other actions. */
  public void firstAfterCommit(Runnable action) {
    onCommit.addFirst(action);
  }

  /** Makes sure that the batch is appended, for changes that only the journal will carry. */
  public void use() {
    used = true;
    pressing |= !unhurried;
    if (due()) {
      onDue.run();
    }
  }

  /** Runs work whose writes do not make the batch due. The caller sees to a later {@link #use}. */
  void withoutHurry(Runnable work) {
    boolean before = unhurried;
    unhurried = true;
    try {
      work.run();
    } finally {
      unhurried = before;
    }
  }

  /** As {@link #use}, for a start that somebody waits for, which then waits for no other commit. */
  public void useUrgently() {
    urgent = true;
    use();
  }

  long uncommittedBytes() {
    return appendedBytes + bytes;
  }

  public boolean used() {
    return used;
  }

  /** Whether all that was ever put in it is on three disks. */
  public boolean allCommitted() {
    return !used && uncommitted == 0;
  }

  /** Whether it should be appended in this turn. */
  public boolean due() {
    int most = (urgent ? 2 : 1) * MAX_UNCOMMITTED;
    return used && ((pressing && uncommitted < most) || bytes >= MAX_GATHERED_BYTES);
  }

  public void append() {
    List.copyOf(unencoded.keySet()).forEach(this::changeOf);
    List<Change> writes = List.copyOf(changes.values());
    List<Runnable> actions = onCommit;
    onCommit = new ArrayList<>();
    changes.clear();
    int size = bytes;
    appendedBytes += size;
    bytes = 0;
    used = false;
    pressing = false;
    urgent = false;
    number++;
    uncommitted++;
    write(writes, () -> committed(actions, size));
  }

  private void committed(List<Runnable> actions, int size) {
    appendedBytes -= size;
    uncommitted--;
    actions.forEach(this::guarded);
    while (!deferred.isEmpty() && hasRoomInThisStep()) {
      guarded(deferred.pollFirstEntry().getValue());
    }
    if (due()) {
      onDue.run();
    }
  }

  public byte @Nullable [] read(byte[] key) {
    Change pending = changeOf(ByteBuffer.wrap(key));
    return pending == null ? cold.get(key) : pending.after();
  }

  public void add(Change change) {
    checkState(!cold.rehearsing(), "a rehearsal writes");
    unencoded.remove(ByteBuffer.wrap(change.key()));
    merge(change);
    use();
  }

  private void merge(Change change) {
    ByteBuffer key = ByteBuffer.wrap(change.key());
    Change first = changes.get(key);
    Change whole =
        first == null ? change : new Change(change.key(), first.before(), change.after());
    bytes += whole.bytes() - (first == null ? 0 : first.bytes());
    changes.put(key, whole);
  }
}
