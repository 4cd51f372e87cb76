package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Result;
import dev.allot.api.Since;
import dev.allot.api.Task;
import dev.allot.codec.Codec;
import dev.allot.env.Runner;
import dev.allot.files.FileSets;
import dev.allot.lane.FileLane;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies of tasks' output, which outlive the peers that made them. No result waits long for one.
 */
public final class StoredOutput {
  private static final long WAIT_SECONDS = 5;
  private static final long STABLE_PEERS_WAIT_SECONDS = 1;
  private static final int MOST_OWED = 10_000;
  private static final long LONGEST_PAUSE_SECONDS = 60;

  /** A stable peer's exit waits no longer for a store that takes nothing, or a roll would stall. */
  private static final long EXIT_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long LAST_TRY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** About a minute's retries. A lane that is still unknown by then has died. */
  private static final int MOST_LOOKS_FOR_A_LANE = 120;

  private static final int AT_ONCE = 4;
  private static final int DIGEST_CHARS = 64;

  /** An object is the digest of this record, and then the record. */
  record Copy(List<Runner.Output> pieces, @Since(6) @Nullable String peer) {
    /**
     * A restored pool gives out attempts again, so the copy may be of a run that it has forgotten.
     */
    boolean isOf(Task task, int attempt, Output.Stream stream) {
      Result result = attempt == task.attempts() ? task.result() : null;
      List<String> peers = requireNonNullElse(task.peers(), List.of());
      String ranOn = result != null ? result.peer() : Iterables.get(peers, attempt - 1, null);
      if (peer != null && ranOn != null && !peer.equals(ranOn)) {
        return false;
      }
      Output tail = result == null || result.exitCode() == null ? null : result.output(stream, 0);
      return tail == null || pieces.isEmpty() || endsWith(tail);
    }

    private boolean endsWith(Output tail) {
      byte[] own = pieces.getLast().bytes();
      byte[] other = tail.bytes();
      int shared = Math.min(own.length, other.length);
      return pieces.getLast().offset() + own.length == tail.end()
          && Arrays.equals(
              own, own.length - shared, own.length, other, other.length - shared, other.length);
    }
  }

  /** The lane is looked up late, as this peer may not have heard of it yet. */
  private record Owed(
      long identity,
      String key,
      String peer,
      LongFunction<Runner.@Nullable Output> from,
      AtomicInteger looksLeft) {}

  private final WatchedStore store;
  private final Quotas quotas;
  private final PoolFacts pool;
  private final ExecutorService threads;
  private final Log log;
  private final boolean mayVanish;
  private final Queue<Owed> owed = new ArrayBlockingQueue<>(MOST_OWED);
  private final Semaphore turns = new Semaphore(AT_ONCE, true);

  /** Those that are owed, or being written. */
  private final AtomicInteger unsettled = new AtomicInteger();

  /**
   * When a copy was last made or turned down for good, or else when this peer began to owe some.
   */
  private volatile long movedAtNanos;

  private volatile long askedAtNanos = System.nanoTime() - EXIT_PATIENCE_NANOS;
  private volatile long exitBeganAtNanos = askedAtNanos;
  private volatile long retryAtNanos = System.nanoTime();

  /** Only the thread that retries uses it. */
  private long pauseSeconds;

  /** A reader asks for a stream in several pieces. */
  private final Cache<String, Copy> lately =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(8).softValues().build();

  StoredOutput(
      WatchedStore store,
      Quotas quotas,
      PoolFacts pool,
      ExecutorService threads,
      boolean mayVanish,
      Log log) {
    this.mayVanish = mayVanish;
    this.store = store;
    this.quotas = quotas;
    this.pool = pool;
    this.threads = threads;
    this.log = log;
  }

  void keep(
      Runner.Launch launch, Output.Stream stream, LongFunction<Runner.@Nullable Output> from) {
    var copy =
        new Owed(
            launch.laneId(),
            keyOf(
                launch.laneId(), launch.taskId(), launch.acceptedAtMs(), launch.attempt(), stream),
            pool.self(),
            from,
            new AtomicInteger(MOST_LOOKS_FOR_A_LANE));
    if (unsettled.get() == 0) {
      movedAtNanos = System.nanoTime();
    }
    unsettled.incrementAndGet();
    // A slow store must not set the pace of a peer that keeps the output itself.
    if (awaitsFirstStore() || (!mayVanish && turns.hasQueuedThreads())) {
      owe(copy);
      return;
    }
    try {
      threads
          .submit(() -> write(copy))
          .get(mayVanish ? WAIT_SECONDS : STABLE_PEERS_WAIT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException | RejectedExecutionException e) {
      log.sayRarely("stored output", "a task's output is not in the file store yet: " + e);
    }
  }

  /** Whether it owes copies that this peer's exit should wait for. An exit asks again and again. */
  boolean owesAny() {
    long nowNanos = System.nanoTime();
    if (nowNanos - askedAtNanos >= EXIT_PATIENCE_NANOS) {
      // The store may have been mended during the pause.
      exitBeganAtNanos = nowNanos;
      retryAtNanos = nowNanos;
    }
    askedAtNanos = nowNanos;
    return owesAnyAt(nowNanos);
  }

  boolean owesAnyAt(long nowNanos) {
    return unsettled.get() > 0
        && (mayVanish
            || nowNanos - movedAtNanos < EXIT_PATIENCE_NANOS
            || nowNanos - exitBeganAtNanos < LAST_TRY_NANOS);
  }

  private void owe(Owed copy) {
    if (!owed.offer(copy)) {
      giveUp("the file store is %,d copies behind".formatted(MOST_OWED));
    }
  }

  private void giveUp(String why) {
    unsettled.decrementAndGet();
    log.sayRarely("output dropped", "a task's output stays only on this peer: " + why);
  }

  private boolean awaitsFirstStore() {
    return !mayVanish && !pool.hasFileStore();
  }

  /** Call it often, from one thread. */
  void retry() {
    if (awaitsFirstStore() || System.nanoTime() - retryAtNanos < 0) {
      return;
    }
    for (int left = owed.size(); left > 0 && store.trouble() == null; left -= AT_ONCE) {
      List<CompletableFuture<Boolean>> writes =
          Stream.generate(owed::remove)
              .limit(Math.min(left, AT_ONCE))
              .map(copy -> CompletableFuture.supplyAsync(() -> write(copy), threads))
              .toList();
      if (writes.stream().map(CompletableFuture::join).toList().contains(false)) {
        // Each try may take the last room of a nearly full store for a moment.
        pauseSeconds = Math.min(pauseSeconds + 1, LONGEST_PAUSE_SECONDS);
        retryAtNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(pauseSeconds);
        return;
      }
      pauseSeconds = 0;
    }
  }

  /** Returns false if the store has refused it, and does not count as away for that. */
  private boolean write(Owed copy) {
    turns.acquireUninterruptibly();
    try {
      FileLane lane = laneOf(copy);
      store.confirm();
      List<Runner.Output> pieces = new ArrayList<>();
      for (Runner.Output piece = copy.from().apply(0); piece != null; ) {
        pieces.add(piece);
        piece = piece.ended() ? null : copy.from().apply(piece.offset() + piece.bytes().length);
      }
      byte[] record = Codec.PLAIN.encode(new Copy(pieces, pool.isAt(6) ? copy.peer() : null));
      byte[] object =
          ByteBuffer.allocate(DIGEST_CHARS + record.length)
              .put(FileSets.digest(record).getBytes(UTF_8))
              .put(record)
              .array();
      if (mayVanish) {
        quotas.put(lane, copy.key(), object);
      } else if (!putExtra(lane, copy.key() + ObjectKeys.EXTRA, object)) {
        owe(copy);
        return false;
      }
      movedAtNanos = System.nanoTime();
      unsettled.decrementAndGet();
    } catch (IOException _) {
      owe(copy);
    } catch (RuntimeException e) {
      movedAtNanos = System.nanoTime();
      giveUp(String.valueOf(e.getMessage()));
    } finally {
      turns.release();
    }
    return true;
  }

  /** A store that has no room for it may still serve files, so it does not count as away. */
  private boolean putExtra(FileLane lane, String key, byte[] object) throws IOException {
    if (!quotas.takeOutputRoom(lane, object.length)) {
      throw ApiException.invalid("lane " + lane.path() + " has used its room for copies of output");
    }
    try {
      store.unwatched().put(key, object);
      return true;
    } catch (IOException | RuntimeException e) {
      quotas.returnOutputRoom(lane, object.length);
      log.sayRarely("stored output", "a task's output is not in the file store yet: " + e);
      return false;
    }
  }

  private FileLane laneOf(Owed copy) throws IOException {
    try {
      return pool.lane(copy.identity());
    } catch (IOException unknown) {
      if (pool.id() == null || copy.looksLeft().decrementAndGet() > 0) {
        throw unknown;
      }
      throw new ApiException(ApiError.Code.NOT_FOUND, "its lane has been removed");
    }
  }

  /** What the store has from the query's offset on, or null. */
  public @Nullable Output read(Task task, OutputQuery query) throws IOException {
    int attempt = requireNonNullElse(query.attempt(), task.attempts());
    if (attempt < 1 || attempt > task.attempts()) {
      return null;
    }
    for (long lane : pool.lanesSentTo(task.lane())) {
      Output found = read(lane, task, attempt, query);
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  private @Nullable Output read(long lane, Task task, int attempt, OutputQuery query)
      throws IOException {
    String file = query.stream() == Output.Stream.STDOUT ? task.stdoutFile() : task.stderrFile();
    String key = keyOf(lane, task.id(), task.acceptedAtMs(), attempt, query.stream());
    Copy copy = null;
    for (String each : List.of(key, key + ObjectKeys.EXTRA)) {
      Copy found = copy == null ? copyAt(each) : null;
      if (found != null && found.isOf(task, attempt, query.stream())) {
        copy = found;
      } else {
        lately.invalidate(each);
      }
    }
    if (copy == null) {
      return null;
    }
    for (Runner.Output piece : copy.pieces()) {
      int from = Math.clamp(query.offset() - piece.offset(), 0, piece.bytes().length);
      if (from < piece.bytes().length || piece.ended()) {
        return new Output(
            attempt,
            piece.offset() + from,
            Arrays.copyOfRange(piece.bytes(), from, piece.bytes().length),
            piece.ended(),
            file);
      }
    }
    return null;
  }

  private @Nullable Copy copyAt(String key) throws IOException {
    Copy copy = lately.getIfPresent(key);
    byte[] stored = copy == null ? store.get(key) : null;
    if (stored != null && stored.length > DIGEST_CHARS) {
      byte[] record = Arrays.copyOfRange(stored, DIGEST_CHARS, stored.length);
      if (FileSets.digest(record).equals(new String(stored, 0, DIGEST_CHARS, UTF_8))) {
        copy = Codec.PLAIN.decode(record, Copy.class);
        lately.put(key, copy);
      }
    }
    return copy;
  }

  private static String keyOf(
      long identity, String taskId, long acceptedAtMs, int attempt, Output.Stream stream) {
    return new ObjectKeys(identity).outputs(taskId, acceptedAtMs)
        + attempt
        + "."
        + stream.name().toLowerCase(Locale.ROOT);
  }
}
