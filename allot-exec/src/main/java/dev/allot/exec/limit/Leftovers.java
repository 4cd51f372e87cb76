package dev.allot.exec.limit;

import dev.allot.exec.host.CannotRun;
import dev.allot.exec.host.Counters;
import dev.allot.exec.host.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The memory of files that ended tasks left in a tmpfs. It stays charged to their cgroups, which
 * are kept to measure it. It counts against the same lane's later tasks, and against no other's.
 * Each of those could leave a little more, so beyond a bound they do not start.
 */
public final class Leftovers {
  /** Less than this is not worth a cgroup. */
  static final long LEAST_BYTES = 1 << 20;

  /** The kernel frees what was private to a cell a moment after the cell's end. */
  private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long SETTLING_STEP_MS = 5;

  /** A launch waits for what has yet to settle only if that is over this part of its limit. */
  private static final int UNSETTLED_PARTS = 16;

  /** Enough to remove the files. */
  private static final long LEAST_LIMIT_BYTES = 16 << 20;

  /** A launch measures so many of its lane's groups anew, and trusts the review for the rest. */
  private static final int MOST_MEASURED = 16;

  private final Cgroups roots;
  private final long allTasksBytes;
  private final long slotBytes;
  private final Map<Integer, Set<Left>> lanes = new ConcurrentHashMap<>();
  private final Map<Integer, Long> borneBytes = new HashMap<>();
  private final Path notes;
  private String noted = "";
  private long rootLimitBytes = Long.MAX_VALUE;
  private volatile long totalBytes;

  /** What one task left. */
  private static final class Left {
    final LeftoverNote note;

    /** Null if it is from before a restart. */
    final @Nullable Cgroup group;

    final LongSupplier meter;
    final long sinceNanos = System.nanoTime();
    volatile long bytes;

    Left(LeftoverNote note, @Nullable Cgroup group, LongSupplier meter) {
      this.note = note;
      this.group = group;
      this.meter = meter;
      measure();
    }

    long measure() {
      bytes = meter.getAsLong();
      return bytes;
    }

    boolean settled() {
      return group == null || System.nanoTime() - sinceNanos > SETTLING_NANOS;
    }

    boolean remove() {
      return group == null || Janitor.removeGroups(List.of(group.folder()));
    }
  }

  /**
   * @param slotBytes one slot's part of the memory, which any lane may leave
   * @param notes a file that carries them across a restart
   */
  public Leftovers(Cgroups roots, long allTasksBytes, long slotBytes, Path notes) {
    this.slotBytes = slotBytes;
    this.roots = roots;
    this.allTasksBytes = allTasksBytes;
    this.notes = notes;
    try {
      noted = Files.readString(notes);
      for (EarlierFiles files :
          EarlierFiles.find(noted.lines().map(LeftoverNote::parse).toList())) {
        add(new Left(files.note(), null, files::measure));
      }
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException _) {
      // There are none, or a power cut tore them, which also emptied the memory.
    }
  }

  /**
   * Takes over the memory group of a cell that has been destroyed. Call {@link #limitAllTasks}
   * next.
   */
  public void adopt(int laneId, int uid, long beganAtMs, Cgroup group) {
    var note = new LeftoverNote(laneId, uid, beganAtMs, System.currentTimeMillis(), 0);
    add(new Left(note, group, () -> bytesOf(group)));
  }

  private void add(Left left) {
    lanes.computeIfAbsent(left.note.laneId(), _ -> ConcurrentHashMap.newKeySet()).add(left);
  }

  /** Returns what a task must count as its own, of what no other task of its lane already does. */
  public long bear(int laneId, long limitBytes) throws CannotRun, InterruptedException {
    Set<Left> lane = lanes.getOrDefault(laneId, Set.of());
    if (lane.isEmpty()) {
      return 0;
    }
    awaitSettling(List.copyOf(lane), limitBytes / UNSETTLED_PARTS);
    long leftBytes = settledBytes(lane);
    if (leftBytes > Math.max(limitBytes, slotBytes)) {
      throw new CannotRun(
          ("files that its lane's earlier tasks left in this peer's memory, as in a tmpfs, take %d"
                  + " MiB, and its limit is %d MiB; remove them on the host, or by a task with a"
                  + " larger --memory")
              .formatted(leftBytes >> 20, limitBytes >> 20));
    }
    synchronized (borneBytes) {
      long unborneBytes = leftBytes - borneBytes.getOrDefault(laneId, 0L);
      long bytes = Math.max(0, Math.min(unborneBytes, limitBytes - LEAST_LIMIT_BYTES));
      release(laneId, -bytes);
      return bytes;
    }
  }

  private static void awaitSettling(List<Left> lane, long mostBytes) throws InterruptedException {
    while (lane.stream().filter(left -> !left.settled()).mapToLong(Left::measure).sum()
        > mostBytes) {
      Thread.sleep(SETTLING_STEP_MS);
    }
  }

  private static long settledBytes(Set<Left> lane) {
    List<Map.Entry<Left, Long>> largestFirst =
        lane.stream()
            .filter(Left::settled)
            .map(left -> Map.entry(left, left.bytes))
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .toList();
    long bytes = 0;
    for (int rank = 0; rank < largestFirst.size(); rank++) {
      Left left = largestFirst.get(rank).getKey();
      bytes += rank < MOST_MEASURED ? left.measure() : left.bytes;
    }
    return bytes;
  }

  public void release(int laneId, long bytes) {
    synchronized (borneBytes) {
      borneBytes.merge(laneId, -bytes, Long::sum);
      borneBytes.remove(laneId, 0L);
    }
  }

  /** Forgets the files that are gone. */
  public void review() {
    for (Set<Left> lane : lanes.values()) {
      lane.removeIf(left -> left.measure() < LEAST_BYTES && left.remove());
    }
    limitAllTasks();
  }

  /** Keeps leftovers out of the limit for all tasks together. */
  public synchronized void limitAllTasks() {
    List<Left> all = lanes.values().stream().flatMap(Set::stream).toList();
    writeNotes(all);
    totalBytes = all.stream().mapToLong(left -> left.bytes).sum();
    long inGroups =
        all.stream().filter(left -> left.group != null).mapToLong(left -> left.bytes).sum();
    Cgroup root = roots.memory();
    // The root's count has the scraps too.
    long limitBytes =
        allTasksBytes
            + (root == null ? 0 : Math.max(inGroups, bytesOf(root)) + kernelBytesOf(root));
    try {
      if (limitBytes != rootLimitBytes) {
        roots.limitMemory(limitBytes, rootLimitBytes);
        rootLimitBytes = limitBytes;
      }
    } catch (IOException _) {
      // Version 1 refuses a limit below what is in use. The next review tries again.
    }
  }

  private void writeNotes(List<Left> all) {
    String text =
        all.stream()
            .map(left -> left.note.withBytes(left.bytes).line())
            .sorted()
            .collect(Collectors.joining());
    try {
      if (!text.equals(noted)) {
        Path next = Folders.replace(Path.of(notes + ".next"), text, "rw-------");
        Files.move(next, notes, StandardCopyOption.ATOMIC_MOVE);
        noted = text;
      }
    } catch (IOException _) {
      // The disk is full. The next review tries again.
    }
  }

  public long totalMb() {
    return totalBytes >> 20;
  }

  /** Names in a tmpfs are among it. No lane can be blamed for those, but the tmpfs bounds them. */
  private static long kernelBytesOf(Cgroup group) {
    try {
      return group.unified()
          ? new Counters(group.read("memory.stat")).sum("slab")
          : Long.parseLong(group.read(Cgroup.KERNEL_USAGE).strip());
    } catch (IOException _) {
      return 0;
    }
  }

  private static long bytesOf(Cgroup group) {
    try {
      return new Counters(group.read("memory.stat")).sum(group.unified() ? "shmem" : "total_shmem");
    } catch (IOException _) {
      return 0;
    }
  }
}
