package dev.allot.filestore;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.exec.config.EndedStream;
import dev.allot.exec.config.OutputKeeper;
import dev.allot.exec.output.OutputFile;
import dev.allot.log.Log;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * The queue of this peer's copies of output for one place. A copy is <em>awaited</em> by its result
 * while that serves and keeps up, and is <em>owed</em> after that. Awaited ones go first, and lanes
 * take turns with those that they are owed. See journal/where-output-is.md.
 */
public final class OutputCopies implements OutputKeeper, AutoCloseable {
  static final int THREADS = 16;
  static final long PATIENCE_NANOS = SECONDS.toNanos(5);

  /** A peer keeps no more files of output than this. */
  static final int MOST_OWED = 1 << 16;

  private static final int HEAP_PARTS = 16;
  private static final long LOOK_MS = 20;
  private static final long RETRY_MS = 500;
  private static final long LONGEST_PAUSE_SECONDS = 60;

  /** A lane that is still unknown after this long has died. */
  private static final long LANE_PATIENCE_NANOS = SECONDS.toNanos(60);

  /** A stable peer's exit waits no longer for a store that takes nothing, or a roll would stall. */
  private static final long EXIT_PATIENCE_NANOS = SECONDS.toNanos(30);

  private static final long LAST_TRY_NANOS = SECONDS.toNanos(5);

  /** How one try ended. */
  enum Try {
    STORED,
    /** This peer no longer has the stream. */
    GONE,
    REFUSED,
    NO_ROOM_IN_LANE,
    UNKNOWN_LANE
  }

  /** Makes the copies. */
  interface Writer {
    /** False if the pool has no such place, so that nothing is owed. Quick. */
    default boolean exists() {
      return true;
    }

    /** False while no try could work. Quick. */
    boolean serves();

    Try write(EndedStream stream, EndedStream.Source source);

    /** This peer has begun to drain. Returns whether that must wait for every copy. Quick. */
    default boolean leave() {
      return true;
    }

    default String hindrance(EndedStream stream, boolean lacksRoom) {
      return lacksRoom
          ? "lane " + stream.lane() + " has used its file_quota"
          : "the file store does not take them";
    }
  }

  private final class Copy {
    final EndedStream stream;
    final long askedAtNanos = ticker.read();
    final CountDownLatch tried = new CountDownLatch(1);

    // Guarded by the copy itself, as the note's disk must not hold up the queue.
    @Nullable Try settled;
    boolean noted;

    Copy(EndedStream stream) {
      this.stream = stream;
    }

    /** Returns whether the store has it. If not, it is owed from now on. */
    synchronized boolean storedOrNoted() {
      if (settled == null) {
        noted = true;
        notes.add(stream);
      }
      return settled == Try.STORED;
    }

    synchronized void settle(Try how) {
      settled = how;
      if (noted) {
        notes.remove(stream);
      }
    }
  }

  /** What one lane is owed. */
  private final class Debt {
    final Deque<Copy> copies = new ArrayDeque<>();
    long dueAtNanos = ticker.read();
    long knownAtNanos = dueAtNanos;
    long pauseSeconds;
    boolean lacksRoom;
  }

  private final Writer writer;
  private final OwedNotes notes;
  private final Executor threads;
  private final Ticker ticker;
  private final boolean mayVanish;
  private final Log log;
  private final HeapBudget heap;
  private volatile EndedStream.@Nullable Source source;

  // All that follows is guarded by this.
  private final Deque<Copy> awaited = new ArrayDeque<>();
  private final LinkedHashMap<Long, Debt> debts = new LinkedHashMap<>();
  private int owed;
  private int working;

  /** From a wait that ran out until a copy is made in time again. No result waits meanwhile. */
  private boolean behind;

  /** When a copy was last settled or found no room, or else when this peer began to owe some. */
  private long movedAtNanos;

  private long askedAtNanos;
  private long exitBeganAtNanos;
  private boolean leaving;

  OutputCopies(
      Writer writer,
      OwedNotes notes,
      Executor threads,
      Ticker ticker,
      HeapBudget heap,
      boolean mayVanish,
      Log log) {
    this.heap = heap;
    this.writer = writer;
    this.notes = notes;
    this.threads = threads;
    this.ticker = ticker;
    this.mayVanish = mayVanish;
    this.log = log;
    movedAtNanos = ticker.read();
    askedAtNanos = movedAtNanos - EXIT_PATIENCE_NANOS;
    exitBeganAtNanos = askedAtNanos;
  }

  /** It has threads of its own until it is closed. */
  static OutputCopies start(Writer writer, Path notes, PoolFacts pool, boolean mayVanish, Log log)
      throws IOException {
    var threads =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("allot-copies-", 1).factory());
    var owed = new OwedNotes(notes, pool::level, log);
    var copies =
        new OutputCopies(
            writer,
            owed,
            threads,
            Ticker.systemTicker(),
            HeapBudget.partOfHeap(HEAP_PARTS),
            mayVanish,
            log);
    copies.inherit();
    var _ =
        threads.submit(
            () -> {
              while (true) {
                Thread.sleep(RETRY_MS);
                copies.retry();
              }
            });
    return copies;
  }

  @Override
  public void close() {
    if (threads instanceof ExecutorService own) {
      own.shutdownNow();
    }
  }

  @Override
  public void takeFrom(EndedStream.Source files) {
    source = files;
  }

  @Override
  public boolean mayVanish() {
    return mayVanish && writer.exists();
  }

  /** What was owed before the first view is then dropped, as it would hold every exit. */
  private boolean serves() {
    return source != null && (writer.serves() || !writer.exists());
  }

  /** Takes over what an earlier start of this peer owed. */
  void inherit() throws IOException {
    for (EndedStream stream : notes.load()) {
      var copy = new Copy(stream);
      copy.noted = true;
      settleAsGone(owe(copy));
    }
  }

  @Override
  public List<EndedStream> keep(List<EndedStream> streams) {
    if (!writer.exists()) {
      return List.of();
    }
    List<Copy> copies = streams.stream().map(Copy::new).toList();
    boolean waits;
    synchronized (this) {
      if (working == 0 && owed == 0) {
        movedAtNanos = ticker.read();
      }
      waits = serves() && !behind;
      awaited.addAll(copies);
    }
    if (waits) {
      copies.forEach(_ -> startThread());
      copies.forEach(this::await);
    }
    List<EndedStream> stored = new ArrayList<>();
    for (Copy copy : copies) {
      settleAsGone(oweIfUntried(copy));
      if (copy.storedOrNoted()) {
        stored.add(copy.stream);
      }
    }
    if (!waits) {
      startThread();
    }
    return stored;
  }

  private void await(Copy copy) {
    while (!Uninterruptibles.awaitUninterruptibly(copy.tried, LOOK_MS, MILLISECONDS)) {
      synchronized (this) {
        behind |= ticker.read() - copy.askedAtNanos >= PATIENCE_NANOS;
        if (behind || !serves()) {
          return;
        }
      }
    }
  }

  private synchronized @Nullable Copy oweIfUntried(Copy copy) {
    return awaited.remove(copy) ? owe(copy) : null;
  }

  /** Returns the copy that had to make room, which is the one whose file would go first too. */
  private synchronized @Nullable Copy owe(Copy copy) {
    debts.computeIfAbsent(copy.stream.laneId(), _ -> new Debt()).copies.addLast(copy);
    if (++owed <= MOST_OWED) {
      return null;
    }
    owed--;
    return Collections.max(debts.values(), Comparator.comparingInt(debt -> debt.copies.size()))
        .copies
        .removeFirst();
  }

  private void settleAsGone(@Nullable Copy dropped) {
    if (dropped != null) {
      dropped.settle(Try.GONE);
      log.sayRarely("output dropped", "too many copies of output are owed, so the oldest is not");
    }
  }

  /** Goes on with what is owed. Call it often. */
  void retry() {
    startThread();
  }

  private void startThread() {
    Copy first;
    synchronized (this) {
      first = working < THREADS ? next() : null;
      if (first == null) {
        return;
      }
      working++;
    }
    try {
      threads.execute(() -> work(first));
    } catch (RejectedExecutionException _) {
      // The peer has stopped.
      first.tried.countDown();
    }
  }

  private void work(Copy first) {
    for (Copy copy = first; copy != null; ) {
      Copy current = copy;
      Try how = Try.REFUSED;
      long keptBytes =
          Math.min(current.stream.bytes(), OutputFile.HEAD_BYTES + OutputFile.RING_BYTES);
      try (var _ = heap.take(current.stream.laneId(), 2 * keptBytes)) {
        how = writer.exists() ? writer.write(current.stream, requireNonNull(source)) : Try.GONE;
      } catch (InterruptedIOException | RuntimeException | OutOfMemoryError e) {
        log.sayRarely("stored output", "a task's output is not copied yet: " + e);
      }
      if (how == Try.UNKNOWN_LANE && hasDied(current.stream.laneId())) {
        how = Try.GONE;
      }
      if (how == Try.STORED || how == Try.GONE) {
        current.settle(how);
      }
      settleAsGone(record(current, how));
      synchronized (this) {
        copy = next();
        working -= copy == null ? 1 : 0;
      }
      current.tried.countDown();
      if (copy != null) {
        startThread();
      }
    }
  }

  private synchronized boolean hasDied(long lane) {
    Debt debt = debts.get(lane);
    return debt != null && ticker.read() - debt.knownAtNanos >= LANE_PATIENCE_NANOS;
  }

  /** Returns what {@link #owe} does. */
  private synchronized @Nullable Copy record(Copy copy, Try how) {
    long nowNanos = ticker.read();
    boolean settled = how == Try.STORED || how == Try.GONE;
    if (settled || how == Try.NO_ROOM_IN_LANE) {
      movedAtNanos = nowNanos;
    }
    if (how == Try.STORED && nowNanos - copy.askedAtNanos < PATIENCE_NANOS) {
      behind = false;
    }
    Copy dropped = settled ? null : owe(copy);
    Debt debt = debts.get(copy.stream.laneId());
    if (debt == null) {
      return dropped;
    }
    if (how != Try.UNKNOWN_LANE && how != Try.GONE) {
      debt.knownAtNanos = nowNanos;
    }
    debt.lacksRoom = how == Try.NO_ROOM_IN_LANE;
    // Each try may take the last room of a nearly full store for a moment.
    debt.pauseSeconds =
        settled || !serves() ? 0 : Math.min(debt.pauseSeconds + 1, LONGEST_PAUSE_SECONDS);
    debt.dueAtNanos = nowNanos + SECONDS.toNanos(debt.pauseSeconds);
    if (debt.copies.isEmpty()) {
      debts.remove(copy.stream.laneId());
    }
    return dropped;
  }

  private @Nullable Copy next() {
    if (!serves()) {
      return null;
    }
    // Owed copies leave half of the threads to results.
    if (!awaited.isEmpty() || working > THREADS / 2) {
      return awaited.poll();
    }
    long nowNanos = ticker.read();
    for (var entry : debts.entrySet()) {
      Debt debt = entry.getValue();
      if (!debt.copies.isEmpty() && nowNanos - debt.dueAtNanos >= 0) {
        // After a failure, one copy tries for all.
        debt.dueAtNanos = nowNanos + SECONDS.toNanos(debt.pauseSeconds);
        debts.putLast(entry.getKey(), debt);
        owed--;
        return debt.copies.removeFirst();
      }
    }
    return null;
  }

  @Override
  public synchronized boolean anyWait() {
    return working > 0
        || !awaited.isEmpty()
        || debts.values().stream().anyMatch(debt -> !debt.lacksRoom && !debt.copies.isEmpty());
  }

  @Override
  public synchronized void leaveForGood() {
    leaving = writer.leave();
  }

  @Override
  public synchronized boolean holdsExit() {
    long nowNanos = ticker.read();
    if (nowNanos - askedAtNanos >= EXIT_PATIENCE_NANOS) {
      // The store may have been mended during the pause.
      exitBeganAtNanos = nowNanos;
      for (Debt debt : debts.values()) {
        debt.dueAtNanos = nowNanos;
        debt.lacksRoom = false;
      }
    }
    askedAtNanos = nowNanos;
    if (leaving) {
      debts.values().stream()
          .filter(debt -> debt.pauseSeconds > 0 || !serves())
          .filter(debt -> !debt.copies.isEmpty())
          .findFirst()
          .ifPresent(this::explainWait);
      return owed > 0 || anyWait();
    }
    return anyWait()
        && (mayVanish
            || nowNanos - movedAtNanos < EXIT_PATIENCE_NANOS
            || nowNanos - exitBeganAtNanos < LAST_TRY_NANOS);
  }

  private void explainWait(Debt debt) {
    EndedStream first = debt.copies.getFirst().stream;
    log.sayRarely(
        "drain",
        "the drain waits for %d copies of output, such as that of task %s, as %s; `allot drain --within` gives them up"
            .formatted(owed, first.taskId(), writer.hindrance(first, debt.lacksRoom)));
  }
}
