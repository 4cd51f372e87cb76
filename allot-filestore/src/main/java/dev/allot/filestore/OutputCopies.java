package dev.allot.filestore;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.exec.config.EndedStream;
import dev.allot.log.Log;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * The one queue of this peer's copies of output. A copy is <em>awaited</em> by its result while the
 * store serves and keeps up, and is <em>owed</em> after that. Awaited ones go first, and lanes take
 * turns with those that they are owed. See journal/where-output-is.md.
 */
final class OutputCopies {
  static final int THREADS = 16;
  static final long PATIENCE_NANOS = SECONDS.toNanos(5);

  /** A peer keeps no more files of output than this. */
  static final int MOST_OWED = 1 << 16;

  private static final long LOOK_MS = 20;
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
    /** False while no try could work. Quick. */
    boolean serves();

    Try write(EndedStream stream);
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
      Writer writer, OwedNotes notes, Executor threads, Ticker ticker, boolean mayVanish, Log log) {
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

  /** Takes over what an earlier start of this peer owed. */
  void inherit() throws IOException {
    for (EndedStream stream : notes.load()) {
      var copy = new Copy(stream);
      copy.noted = true;
      settleAsGone(owe(copy));
    }
  }

  /** Returns those that the store has by now. The others are owed. */
  List<EndedStream> keep(List<EndedStream> streams) {
    List<Copy> copies = streams.stream().map(Copy::new).toList();
    boolean waits;
    synchronized (this) {
      if (working == 0 && owed == 0) {
        movedAtNanos = ticker.read();
      }
      waits = writer.serves() && !behind;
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
        if (behind || !writer.serves()) {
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
      try {
        how = writer.write(current.stream);
      } catch (RuntimeException | OutOfMemoryError e) {
        log.sayRarely("stored output", "a task's output is not in the file store yet: " + e);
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
        settled || !writer.serves() ? 0 : Math.min(debt.pauseSeconds + 1, LONGEST_PAUSE_SECONDS);
    debt.dueAtNanos = nowNanos + SECONDS.toNanos(debt.pauseSeconds);
    if (debt.copies.isEmpty()) {
      debts.remove(copy.stream.laneId());
    }
    return dropped;
  }

  private @Nullable Copy next() {
    if (!writer.serves()) {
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

  /** Whether any wait for the store, and not just for room in their lanes. */
  synchronized boolean anyWait() {
    return working > 0
        || !awaited.isEmpty()
        || debts.values().stream().anyMatch(debt -> !debt.lacksRoom && !debt.copies.isEmpty());
  }

  /** Its disk goes with it, so from now on its exit waits for every copy. */
  synchronized void leaveForGood() {
    leaving = true;
  }

  /** Whether this peer's exit should wait for copies. An exit asks again and again. */
  synchronized boolean holdsExit() {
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
          .filter(debt -> debt.pauseSeconds > 0 || !writer.serves())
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
            .formatted(
                owed,
                first.taskId(),
                debt.lacksRoom
                    ? "lane " + first.lane() + " has used its file_quota"
                    : "the file store does not take them"));
  }
}
