package dev.allot.exec.output;

import com.google.common.base.Ticker;
import dev.allot.api.OutputQuery;
import dev.allot.api.Tail;
import dev.allot.env.Runner;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One stream of a running command. It is in memory while a result could hold it, and then in an
 * {@link OutputFile}.
 *
 * <p>The file drops the middle of a long stream. A <em>reader</em> must lose nothing, so while
 * there is one the command is held back as by a full pipe. A reader that stops asking is forgotten,
 * by the run's own clock.
 *
 * <p>While the disk fails, the log is <em>behind</em>: the task goes on, and only its tail is kept.
 */
public final class OutputLog {
  /** Longer than a client's patience, so that a reader outlasts the loss of the peer it calls. */
  static final Duration READER_LEASE = Duration.ofMinutes(1);

  /** The rest of the ring takes what the pipe still holds when the command ends. */
  static final int MOST_UNREAD_BYTES = OutputFile.RING_BYTES - (2 << 20);

  private static final int MOST_WAITING_QUERIES = 16;
  private static final long RETRY_MS = 250;

  /** Where the stream's file goes, if it comes to one. */
  interface Place {
    Path prepare() throws IOException;
  }

  private record Waiting(
      long offset, long untilMs, boolean reader, Consumer<Runner.@Nullable Output> reply) {}

  private final Place place;
  private final InstantSource clock;
  private final Ticker runClock;
  private final Executor callbacks;
  private final Log log;
  private final OutputTail tail = new OutputTail();
  private final List<Waiting> waiting = new ArrayList<>(0);
  private @Nullable OutputFile file;
  private volatile @Nullable Runnable onRoom;
  private volatile Runnable onGap = () -> {};
  private volatile long heldSinceMs;
  private volatile long earlierHeldMs;
  private long readUpTo;
  private long servedUpTo;
  private long readerUntilMs;
  private boolean released;
  private boolean behind;
  private long retryAtMs;
  private boolean ended;

  OutputLog(
      Place place,
      boolean followed,
      InstantSource clock,
      Ticker runClock,
      Executor callbacks,
      Log log) {
    this.runClock = runClock;
    this.place = place;
    this.clock = clock;
    this.callbacks = callbacks;
    this.log = log;
    readerUntilMs = followed ? runMs() + READER_LEASE.toMillis() : Long.MIN_VALUE;
  }

  private long runMs() {
    return TimeUnit.NANOSECONDS.toMillis(runClock.read());
  }

  /**
   * Takes all of the buffer. Returns false if the caller should read no more of the command's pipe
   * until {@link #whenRoom}.
   */
  synchronized boolean append(ByteBuffer output) {
    if (tail.totalBytes() + output.remaining() > Tail.MAX_BYTES) {
      keepOnDisk();
    }
    tail.append(output);
    if (file != null && !behind) {
      try {
        file.append(output);
      } catch (IOException e) {
        failed(e);
      }
    }
    output.position(output.limit());
    wake();
    return hasRoom();
  }

  /** Puts all of it in its file, however short, where a later process finds it. */
  synchronized void keepOnDisk() {
    if (behind ? clock.millis() >= retryAtMs : file == null) {
      catchUp();
    }
  }

  /** Gives the file what it lacks, as far as the tail still has that. */
  private void catchUp() {
    byte[] latest = tail.bytes();
    long latestFrom = tail.totalBytes() - latest.length;
    try {
      file = file != null ? file : OutputFile.create(place.prepare());
      if (file.totalBytes() < latestFrom) {
        file.skipTo(latestFrom);
      }
      file.append(ByteBuffer.wrap(latest).position((int) (file.totalBytes() - latestFrom)));
      file.writeHeader();
      behind = false;
    } catch (IOException e) {
      failed(e);
    }
  }

  /** The stream's last bytes, which are all of it while it {@link #isInMemory}. */
  synchronized byte[] latest() {
    return tail.bytes();
  }

  synchronized boolean isInMemory() {
    return file == null && !behind;
  }

  /** All of the stream, or null if it has come to need a file. */
  synchronized byte @Nullable [] onlyInMemory() {
    return isInMemory() ? tail.bytes() : null;
  }

  synchronized boolean hasEnded() {
    return ended;
  }

  synchronized boolean isBehind() {
    return behind;
  }

  /** Whether its file lacks bytes that a sound disk would have kept. */
  synchronized boolean hasGap() {
    return behind || (file != null && file.hasGap());
  }

  /** Goes on with that file. Returns false if it is missing or damaged. */
  synchronized boolean reopen() {
    try {
      file = OutputFile.reopen(place.prepare());
    } catch (IOException e) {
      log.say("a kept task's earlier output is lost: " + e);
      return false;
    }
    tail.skipTo(file.totalBytes() - Tail.MAX_BYTES);
    try {
      for (Runner.Output piece; (piece = file.read(tail.totalBytes())) != null; ) {
        tail.skipTo(piece.offset());
        tail.append(ByteBuffer.wrap(piece.bytes()));
      }
    } catch (IOException e) {
      failed(e);
    }
    tail.skipTo(file.totalBytes());
    return true;
  }

  /** Goes on from that offset, if it has not come so far. What lies between is lost. */
  synchronized void skipTo(long offset) {
    if (offset > tail.totalBytes()) {
      onGap.run();
      tail.skipTo(offset);
      catchUp();
    }
  }

  /** The action runs before each gap that its file may get. */
  void beforeGap(Runnable action) {
    onGap = action;
  }

  /** Runs the action once, on a thread of the store. */
  synchronized void whenRoom(Runnable action) {
    heldSinceMs = runMs();
    onRoom = action;
    wake();
  }

  /** How long in all it had no room. It takes no lock, which a slow disk could hold. */
  long heldBackMs() {
    return earlierHeldMs + (onRoom == null ? 0 : Math.max(0, runMs() - heldSinceMs));
  }

  /** The text of the result's {@link Tail}. */
  public synchronized String tail() {
    return tail.text();
  }

  /** Whether a result would lack some of its bytes. */
  synchronized boolean isLong() {
    return tail.totalBytes() > tail.bytes().length || !Tail.isWhole(tail.text());
  }

  /** From now on the command is not held back. */
  synchronized void release() {
    released = true;
    wake();
  }

  /** Returns false, with no reply, if the stream has ended and must be read from its file. */
  synchronized boolean read(OutputQuery query, Consumer<Runner.@Nullable Output> reply) {
    if (isArchived()) {
      return false;
    }
    long nowMs = clock.millis();
    if (query.reader()) {
      readUpTo = Math.max(readUpTo, query.offset() - query.ahead());
      readerUntilMs = runMs() + READER_LEASE.toMillis();
    }
    long waitMs = waiting.size() < MOST_WAITING_QUERIES ? query.waitMs() : 0;
    waiting.add(
        new Waiting(query.offset(), nowMs + waitMs, query.reader() && query.ahead() == 0, reply));
    wake();
    return true;
  }

  /**
   * Answers whoever need wait no longer. Time alone can be the cause, so it is also called idly.
   */
  synchronized void wake() {
    if (behind && !ended) {
      keepOnDisk();
    }
    if (onRoom != null && hasRoom()) {
      earlierHeldMs = heldBackMs();
      callbacks.execute(onRoom);
      onRoom = null;
    }
    waiting.removeIf(this::answerIfDue);
  }

  synchronized long totalBytes() {
    return tail.totalBytes();
  }

  /** The end of what its reader was last given; empty if it has none. */
  synchronized OptionalLong readerAt() {
    return runMs() < readerUntilMs ? OptionalLong.of(servedUpTo) : OptionalLong.empty();
  }

  synchronized boolean isArchived() {
    return ended && file != null;
  }

  /**
   * Returns the bytes that the log takes on disk, or 0 if it has no file. It may then be ended
   * again.
   *
   * @param inResult the run's result is likely to hold the tail
   */
  synchronized long end(boolean inResult) {
    if (behind || (file == null && (!inResult || isLong()))) {
      catchUp();
    }
    ended = true;
    released = true;
    try (OutputFile written = file) {
      if (written != null && !behind) {
        written.end();
      }
      wake();
    } catch (IOException e) {
      failed(e);
      wake();
    }
    return file == null ? 0 : file.size();
  }

  private boolean answerIfDue(Waiting query) {
    boolean due = ended || query.offset() < tail.totalBytes() || clock.millis() >= query.untilMs();
    if (due) {
      Runner.Output piece = piece(query.offset());
      if (query.reader() && piece != null) {
        servedUpTo = piece.offset() + piece.bytes().length;
      }
      callbacks.execute(() -> query.reply().accept(piece));
    }
    return due;
  }

  private Runner.@Nullable Output piece(long offset) {
    byte[] latest = tail.bytes();
    long latestFrom = tail.totalBytes() - latest.length;
    if (offset >= latestFrom) {
      int from = (int) Math.min(offset - latestFrom, latest.length);
      byte[] rest = Arrays.copyOfRange(latest, from, latest.length);
      return new Runner.Output(latestFrom + from, rest, ended);
    }
    try {
      return file == null ? null : file.read(offset);
    } catch (IOException _) {
      return null;
    }
  }

  private boolean hasRoom() {
    long unread = tail.totalBytes() - Math.max(readUpTo, OutputFile.HEAD_BYTES);
    return unread < MOST_UNREAD_BYTES || released || behind || runMs() >= readerUntilMs;
  }

  private void failed(IOException cause) {
    onGap.run();
    behind = true;
    retryAtMs = clock.millis() + RETRY_MS;
    log.sayRarely("output", "a task's output is not kept while this lasts: " + cause);
  }
}
