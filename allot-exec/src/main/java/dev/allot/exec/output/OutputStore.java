package dev.allot.exec.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Strings;
import com.google.common.base.Ticker;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.api.LongOutput;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.env.Runner;
import dev.allot.env.TaskName;
import dev.allot.exec.config.EndedStream;
import dev.allot.exec.config.OutputKeeper;
import dev.allot.log.Log;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The output of this peer's runs, while they run and after. Output that fits in a result is served
 * from there, and has only a draft on the disk. It stays in memory until that result is known to be
 * recorded, and gets a file after all if no such word comes soon.
 */
public final class OutputStore implements AutoCloseable {
  public static final long BUDGET_BYTES = 1L << 30;

  private static final int THREADS = 2;
  private static final long WAKE_PERIOD_MS = 1_000;
  static final int MOST_WAKES_HELD = 5;
  private static final long EXPIRY_PERIOD_MS = 60_000;

  private record Attempt(String taskId, int number) {
    static Attempt of(Runner.Launch launch) {
      return new Attempt(launch.taskId(), launch.attempt());
    }
  }

  private final OutputArchive archive;
  private final HeldOutput others;
  private final HandOver handOver;
  private final OutputDrafts drafts;
  private final AwaitedOutput awaited;
  private final InstantSource clock;
  private final Log log;
  private final Map<Attempt, RunOutput> running = new ConcurrentHashMap<>();

  /** Those of them that have ended, and for how many wakes. */
  private final Map<Attempt, Integer> held = new ConcurrentHashMap<>();

  private final ScheduledExecutorService keeper =
      new ScheduledThreadPoolExecutor(
          THREADS,
          Thread.ofPlatform().daemon().name("allot-output-", 1).factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  /**
   * @param clock must be monotonic, and need not tell the date
   * @param inTouch stands while no reader could reach this peer
   */
  public OutputStore(Path folder, long budgetBytes, InstantSource clock, Ticker inTouch, Log log) {
    this.clock = clock;
    this.log = log;
    awaited = new AwaitedOutput(() -> Instant.EPOCH.plusNanos(inTouch.read()));
    archive = new OutputArchive(folder, budgetBytes, clock);
    others =
        new HeldOutput(folder.resolveSibling("held-" + folder.getFileName()), budgetBytes, clock);
    handOver = new HandOver(List.of(archive, others.archive), log);
    drafts =
        new OutputDrafts(
            running.values(),
            (run, stream) ->
                archive.prepare(
                    run.launch().lane(), fileName(run.launch(), stream) + OutputDrafts.SUFFIX),
            log);
    var _ = keeper.scheduleWithFixedDelay(this::wake, WAKE_PERIOD_MS, WAKE_PERIOD_MS, MILLISECONDS);
    var _ = keeper.scheduleWithFixedDelay(this::expire, 0, EXPIRY_PERIOD_MS, MILLISECONDS);
  }

  /** Touches no disk. Nothing can read it before {@link #begin}. */
  public RunOutput create(Runner.Launch launch, Ticker runClock) {
    return new RunOutput(
        launch,
        logOf(launch, Output.Stream.STDOUT, runClock),
        logOf(launch, Output.Stream.STDERR, runClock));
  }

  /** Keeps the files of an earlier process's run from expiring. It touches no disk. */
  public void spare(Runner.Launch launch) {
    for (Output.Stream stream : Output.Stream.values()) {
      archive.spare(fileName(launch, stream));
    }
  }

  /** No file expires before this, which comes once all such runs are spared. */
  public void beginExpiry() {
    archive.beginExpiry();
    keeper.execute(this::expire);
  }

  public void begin(RunOutput output) {
    running.put(Attempt.of(output.launch()), output);
    drafts.watch();
  }

  /** May write to the disk. */
  public void end(RunOutput output, boolean succeeded) {
    Runner.Launch launch = output.launch();
    for (Output.Stream stream : Output.Stream.values()) {
      OutputLog ending = output.of(stream);
      if (ending.isLong()) {
        awaited.ends(fileName(launch, stream), ending.totalBytes(), ending.readerAt());
      }
    }
    archive(output, succeeded || launch.policy().retriesOrDefault() == 0);
    held.put(Attempt.of(launch), 0);
  }

  /** For an ended attempt whose tails nobody will ask this peer for. */
  public void forget(String taskId, int number) {
    var attempt = new Attempt(taskId, number);
    if (held.remove(attempt) != null) {
      running.remove(attempt);
    }
  }

  private void keep(Attempt attempt) {
    RunOutput output = running.get(attempt);
    if (output != null) {
      archive(output, false);
    }
    forget(attempt.taskId(), attempt.number());
  }

  private void archive(RunOutput output, boolean inResult) {
    Runner.Launch launch = output.launch();
    for (Output.Stream stream : Output.Stream.values()) {
      OutputLog ending = output.of(stream);
      // A read that finds the log ended must find its file in the archive.
      synchronized (ending) {
        long size = ending.isArchived() ? 0 : ending.end(inResult);
        if (size > 0) {
          archive.add(launch.lane(), fileName(launch, stream), size);
        }
      }
    }
  }

  /** Does not block. The reply comes on a thread of the store's, with null if nothing is kept. */
  public void read(TaskName task, OutputQuery query, Consumer<Runner.@Nullable Output> reply) {
    var attempt = new Attempt(task.id(), requireNonNull(query.attempt()));
    Consumer<Runner.@Nullable Output> answer =
        piece -> {
          if (piece != null) {
            awaited.read(fileName(task, attempt.number(), query.stream()), piece, query.ahead());
          }
          RunOutput output = running.get(attempt);
          // What was shown must not vanish. A reader keeps its own copy, and must not wait.
          if (output != null && piece != null && !piece.ended() && !query.reader()) {
            drafts.saveThen(output, query.stream(), () -> reply.accept(piece));
          } else {
            reply.accept(piece);
          }
        };
    keeper.execute(
        () -> {
          RunOutput output = running.get(attempt);
          if (output == null
              || !output.launch().name().equals(task)
              || !output.of(query.stream()).read(query, answer)) {
            answer.accept(readFile(task, attempt.number(), query));
          }
        });
  }

  /** The files of ended streams. With no lane, those that it holds for others too. */
  public EndedStream.Source files() {
    return (lane, file, offset) -> {
      Runner.Output own = archive.read(Strings.emptyToNull(lane), file, offset);
      return own == null && lane.isEmpty() ? others.archive.read(null, file, offset) : own;
    };
  }

  /**
   * For a drain, which asks again and again. Returns whether some output is yet to be given to the
   * keeper. It does not block.
   */
  public boolean handOver(OutputKeeper keeper, Executor threads) {
    others.leaving = true;
    // Short output gets its file only once its result is overdue.
    boolean toCome = !held.isEmpty();
    return handOver.goOn(keeper, threads) || toCome;
  }

  public HeldOutput heldForOthers() {
    return others;
  }

  /**
   * Hands over each stream of an ended run that no result may hold, which may take a few seconds.
   * Returns where the long ones then are.
   */
  public Map<Output.Stream, LongOutput> offer(
      RunOutput output,
      Runner.Exit exit,
      long startedAtMs,
      OutputKeeper.Keepers keepers,
      Runnable beforeCopy) {
    if (output.launch().idles()) {
      // Its empty streams would replace the first member's, which have the same names.
      return Map.of();
    }
    boolean mayRunAgain =
        exit.killed()
            || (exit.peerFault() != null
                ? exit.mayHaveRun()
                : (exit.code() != 0 && output.launch().policy().retriesOrDefault() > 0));
    boolean evenShort =
        mayRunAgain && (others.leaving || keepers.all().stream().anyMatch(OutputKeeper::mayVanish));
    if (evenShort) {
      archive(output, false);
    }
    List<EndedStream> ended = new ArrayList<>(0);
    for (Output.Stream stream : Output.Stream.values()) {
      if (evenShort || output.of(stream).isLong()) {
        ended.add(describe(output, stream, mayRunAgain, startedAtMs));
      }
    }
    if (ended.isEmpty()) {
      return Map.of();
    }
    beforeCopy.run();
    List<EndedStream> stored = keepers.keep(ended);
    stored.forEach(each -> archive.unsent.remove(each.file()));
    Map<Output.Stream, LongOutput> places = new EnumMap<>(Output.Stream.class);
    for (EndedStream each : ended) {
      LongOutput.Place place =
          each.digest() == null
              ? LongOutput.Place.NOWHERE
              : stored.contains(each) ? LongOutput.Place.STORE : LongOutput.Place.PEER;
      if (output.of(each.stream()).isLong()) {
        places.put(each.stream(), new LongOutput(each.bytes(), each.digest(), place));
      }
    }
    return places;
  }

  private EndedStream describe(
      RunOutput output, Output.Stream stream, boolean mayRunAgain, long startedAtMs) {
    Runner.Launch launch = output.launch();
    String name = fileName(launch, stream);
    return new EndedStream(
        launch.laneId(),
        launch.lane(),
        launch.taskId(),
        launch.acceptedAtMs(),
        launch.attempt(),
        stream,
        name,
        output.of(stream).totalBytes(),
        output.of(stream).isLong() && !output.of(stream).hasGap()
            ? files().digestOf(launch.lane(), name)
            : null,
        mayRunAgain,
        startedAtMs);
  }

  /** Whether a client may be about to read output that has ended, and that no result holds. */
  public boolean isAwaited() {
    return awaited.any();
  }

  /** Before data format 4, a file was named by its task's id alone. */
  private Runner.@Nullable Output readFile(TaskName task, int attempt, OutputQuery query) {
    String name = fileName(task, attempt, query.stream());
    String byId = fileName(task.id(), attempt, query.stream());
    return Stream.of(name, name + OutputDrafts.SUFFIX, byId)
        .map(each -> archive.read(task.lane(), each, query.offset()))
        .filter(Objects::nonNull)
        .findFirst()
        .orElseGet(() -> others.archive.read(task.lane(), byId, query.offset()));
  }

  void expire() {
    try {
      archive.expire();
      others.archive.expire();
    } catch (IOException | UncheckedIOException e) {
      log.say("cannot expire old output: " + e);
    }
  }

  @Override
  public void close() {
    held.keySet().forEach(this::keep);
    keeper.shutdown();
    drafts.close();
    // So that nothing is written to a folder that is being removed.
    var _ = Uninterruptibles.awaitTerminationUninterruptibly(keeper, WAKE_PERIOD_MS, MILLISECONDS);
  }

  void wake() {
    awaited.expire();
    for (Attempt attempt : held.keySet()) {
      Integer wakes = held.computeIfPresent(attempt, (_, before) -> before + 1);
      if (wakes != null && wakes >= MOST_WAKES_HELD) {
        keep(attempt);
      }
    }
    for (RunOutput output : running.values()) {
      output.stdout().wake();
      output.stderr().wake();
    }
  }

  private OutputLog logOf(Runner.Launch launch, Output.Stream stream, Ticker runClock) {
    return new OutputLog(
        () -> archive.prepare(launch.lane(), fileName(launch, stream)),
        launch.process().isFollowed(),
        clock,
        runClock,
        keeper,
        log);
  }

  private static String fileName(Runner.Launch launch, Output.Stream stream) {
    return fileName(launch.name(), launch.attempt(), stream);
  }

  private static String fileName(TaskName task, int attempt, Output.Stream stream) {
    HashCode mark = Hashing.sha256().hashString(task.lane() + "\0" + task.key(), UTF_8);
    return fileName(task.id() + "." + Long.toHexString(mark.asLong()), attempt, stream);
  }

  /** The id may come from a request, so it is encoded to stay one file name. */
  static String fileName(String task, int attempt, Output.Stream stream) {
    String suffix = stream == Output.Stream.STDOUT ? ".out" : ".err";
    return URLEncoder.encode(task, UTF_8) + "." + attempt + suffix;
  }
}
