package dev.allot.exec.limit;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Room;
import dev.allot.exec.linux.FreeSpace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps tasks from filling the disk that their scratch folders are on. Together they may take all
 * but a floor of the room that they found; beyond that, the largest fails. Free space is cheap to
 * ask for, so it is watched closely, and the folders are measured only when it is low.
 */
public final class ScratchWatch {
  /** ext4 refuses writes while it still shows most of a MiB as free. */
  private static final long FULL_BYTES = 4 << 20;

  private static final long LEAST_BLAMED_BYTES = 1 << 20;
  private static final long ALWAYS_BLAMED_BYTES = 1 << 30;
  private static final long MOST_FLOOR_BYTES = 4L << 30;
  private static final int ROOM_PER_FLOOR = 4;

  /** Twice what a machine can write, so half of the free space is left at the next look. */
  private static final long BYTES_PER_MS = 8 << 20;

  private static final long LEAST_PERIOD_MS = 2;
  private static final long MOST_PERIOD_MS = 1000;
  private static final int REST_PER_MEASURING = 10;

  /** A disk may take this long to count a wiped folder as free. */
  private static final long WIPE_DELAY_MS = 10_000;

  /** Tasks fail together on a full disk, and one search serves them all. */
  private static final long SEARCH_LIFE_MS = 10_000;

  /** A running task. */
  public interface User {
    int slots();

    Footprint scratch();

    /** What it may hold beyond its limit, as it was given that. */
    default long inputBytes() {
      return 0;
    }

    /** Makes it fail. */
    void exceeded(String reason);

    /** Ends it, for the disk's fault. */
    void crowdedOut();
  }

  /**
   * What a task holds of the disk.
   *
   * @param tooDeep some of its folders could not be measured
   */
  public record Footprint(long bytes, long files, boolean tooDeep) {
    /** In the unit in which the disk is running out. */
    long partOf(FreeSpace free) {
      return free.byInodes() ? files * free.bytesPerInode() : bytes;
    }
  }

  /**
   * How things were when a task began.
   *
   * @param othersBytes the most that tasks which failed for their scratch space held of a full disk
   *     since
   */
  private record Arrival(long freeBytes, long wallMs, AtomicLong othersBytes) {
    static Arrival now(long freeBytes) {
      return new Arrival(freeBytes, System.currentTimeMillis(), new AtomicLong());
    }
  }

  private final Path folder;
  private final @Nullable Integer slotLimitMb;
  private final ScheduledExecutorService timer;

  private final Map<User, Arrival> users = new ConcurrentHashMap<>();

  private final AtomicBoolean watching = new AtomicBoolean();
  private final long leastFloorBytes;
  private long roomBytes;
  private long wipedByMs = nowMs();
  private long measureAtMs = nowMs();

  private final Object searching = new Object();
  private @Nullable RecentFiles found;
  private long searchedAtWallMs;
  private long searchedAtMs;

  public ScratchWatch(Path folder, @Nullable Integer slotLimitMb, ScheduledExecutorService timer) {
    this.folder = folder;
    this.slotLimitMb = slotLimitMb;
    this.timer = timer;
    // Or else a task within its limit could have the store refuse every team's new tasks.
    leastFloorBytes = Room.mostMarginBytes(folder.toFile().getTotalSpace()) * 3 / 2;
  }

  /** Throws if the disk has no room for another task. */
  public void add(User user) throws IOException {
    long freeBytes = FreeSpace.of(folder).bytes();
    if (freeBytes < FULL_BYTES) {
      throw new IOException("the disk of " + folder + " is full");
    }
    users.put(user, Arrival.now(freeBytes));
    watch(freeBytes);
  }

  public void remove(User user) {
    users.remove(user);
  }

  /** After a task failed, perhaps between two looks. If it filled the disk itself, it is told. */
  public boolean isFull() throws IOException {
    long freeBytes = FreeSpace.of(folder).bytes();
    if (freeBytes < FULL_BYTES) {
      review();
    }
    return freeBytes < FULL_BYTES;
  }

  /**
   * Whether a task that found no space was surely not the one that took it. That one must not go on
   * to fill another peer's disk.
   *
   * @param full what {@link #isFull} said
   */
  public boolean othersFilledIt(User user, int uid, boolean full) throws IOException {
    Arrival arrival = requireNonNull(users.get(user));
    long half = arrival.freeBytes() / 2;
    long inOthersScratch = arrival.othersBytes().get();
    if (!full) {
      return inOthersScratch >= half;
    }
    if (foundNoRoom(arrival)) {
      return true;
    }
    RecentFiles files = search(arrival);
    return files.mayBeOwnBytes(uid, arrival.wallMs()) < half
        && files.othersNewBytes(uid, arrival.wallMs()) + inOthersScratch >= half;
  }

  private boolean foundNoRoom(Arrival arrival) {
    return arrival.freeBytes() < leastFloorBytes;
  }

  private RecentFiles search(Arrival arrival) throws IOException {
    synchronized (searching) {
      if (found == null
          || searchedAtWallMs < arrival.wallMs()
          || nowMs() - searchedAtMs > SEARCH_LIFE_MS) {
        searchedAtWallMs = System.currentTimeMillis();
        found =
            new RecentFiles(
                folder, users.values().stream().mapToLong(Arrival::wallMs).min().orElseThrow());
        searchedAtMs = nowMs();
      }
      return found;
    }
  }

  private void watch(long freeBytes) {
    if (!users.isEmpty() && !watching.getAndSet(true)) {
      long periodMs = Math.clamp(freeBytes / BYTES_PER_MS, LEAST_PERIOD_MS, MOST_PERIOD_MS);
      try {
        var _ = timer.schedule(this::look, periodMs, TimeUnit.MILLISECONDS);
      } catch (RejectedExecutionException _) {
        // The peer is stopping.
      }
    }
  }

  private void look() {
    long freeBytes = Long.MAX_VALUE;
    try {
      freeBytes = review();
    } catch (IOException _) {
      // The next launch reports it.
    } finally {
      watching.set(false);
      watch(freeBytes);
    }
  }

  /** Returns the free bytes. */
  private synchronized long review() throws IOException {
    long startMs = nowMs();
    long freeBytes = FreeSpace.of(folder).bytes();
    if (freeBytes >= leastFloorBytes) {
      // Once it has had room, a task can be the one that takes it.
      users.replaceAll((_, arrival) -> foundNoRoom(arrival) ? Arrival.now(freeBytes) : arrival);
    }
    boolean matters = slotLimitMb != null || freeBytes < MOST_FLOOR_BYTES;
    if (freeBytes < floorBytes() || (matters && startMs >= measureAtMs)) {
      judge(freeBytes);
      measureAtMs =
          nowMs() + Math.max(MOST_PERIOD_MS / 2, REST_PER_MEASURING * (nowMs() - startMs));
    }
    return freeBytes;
  }

  private void judge(long freeBytesBefore) throws IOException {
    Map<User, Footprint> sizes = new HashMap<>();
    users.keySet().forEach(user -> sizes.put(user, user.scratch()));
    FreeSpace free = FreeSpace.of(folder);
    long usedBytes = sizes.values().stream().mapToLong(size -> size.partOf(free)).sum();
    // What is written meanwhile must not count as both free and used.
    long freeBytes = Math.min(freeBytesBefore, free.bytes());
    long room = freeBytes + usedBytes;
    long stoppedBytes = 0;
    roomBytes = nowMs() < wipedByMs ? Math.max(room, roomBytes) : room;
    long allowedBytes = Math.max(0, roomBytes - floorBytes());
    List<Map.Entry<User, Footprint>> largestFirst =
        sizes.entrySet().stream()
            .sorted(
                Comparator.comparingLong(
                    size -> -size.getValue().partOf(free) / size.getKey().slots()))
            .toList();
    for (Map.Entry<User, Footprint> size : largestFirst) {
      User user = size.getKey();
      long bytes = size.getValue().partOf(free);
      Arrival arrival = users.get(user);
      long limitMb = slotLimitMb == null ? Long.MAX_VALUE : (long) slotLimitMb * user.slots();
      if ((size.getValue().bytes() - user.inputBytes()) >> 20 > limitMb
          || size.getValue().tooDeep()) {
        user.exceeded(
            size.getValue().tooDeep()
                ? "its scratch space cannot be measured, as a path there is over 16,000 bytes long"
                : "over its scratch space limit of " + limitMb + " MiB");
        stoppedBytes += bytes;
        usedBytes -= bytes;
      } else if (usedBytes > allowedBytes
          && arrival != null
          && isToBlame(arrival, bytes, sizes.size())) {
        if (foundNoRoom(arrival)) {
          user.crowdedOut();
        } else {
          stoppedBytes += bytes;
          user.exceeded(
              "out of scratch space: it had %s, the most of any task, and the peer's disk has %s for all"
                  .formatted(describe(bytes, free), describe(allowedBytes, free)));
        }
        wipedByMs = nowMs() + WIPE_DELAY_MS;
        usedBytes -= bytes;
      }
    }
    if (freeBytes < FULL_BYTES) {
      for (Arrival arrival : users.values()) {
        arrival.othersBytes().accumulateAndGet(stoppedBytes, Math::max);
      }
    }
  }

  private static String describe(long bytes, FreeSpace free) {
    return free.byInodes() ? bytes / free.bytesPerInode() + " files" : (bytes >> 20) + " MiB";
  }

  /** When something else fills the disk, a modest task is the largest too. */
  private static boolean isToBlame(Arrival arrival, long bytes, int userCount) {
    long modestBytes = arrival.freeBytes() / ROOM_PER_FLOOR / userCount;
    return bytes >= Math.clamp(modestBytes, LEAST_BLAMED_BYTES, ALWAYS_BLAMED_BYTES);
  }

  private long floorBytes() {
    return Math.clamp(roomBytes / ROOM_PER_FLOOR, leastFloorBytes, MOST_FLOOR_BYTES);
  }

  private static long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
