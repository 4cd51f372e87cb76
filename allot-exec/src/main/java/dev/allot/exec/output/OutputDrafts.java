package dev.allot.exec.output;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.api.Output;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Copies running commands' short output to files, which outlast a crash of this process. It has a
 * thread of its own, so no command waits for the disk, and one that ends between two looks gets no
 * file. See journal/short-output-in-a-crash.md.
 */
final class OutputDrafts implements AutoCloseable {
  static final String SUFFIX = ".draft";
  private static final long PERIOD_MS = 200;
  private static final long PATIENCE_MS = 1_000;

  /** Where a stream's draft goes. */
  interface Place {
    Path prepare(RunOutput run, Output.Stream stream) throws IOException;
  }

  private static final class Draft {
    @Nullable Path path;
    int bytes;
  }

  private final Collection<RunOutput> running;
  private final Place place;
  private final Log log;
  private final AtomicBoolean due = new AtomicBoolean();
  private final ScheduledExecutorService thread =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().daemon().name("allot-drafts").factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  /** The streams that were in memory at the last look. */
  private Map<OutputLog, Draft> drafts = new HashMap<>();

  OutputDrafts(Collection<RunOutput> running, Place place, Log log) {
    this.running = running;
    this.place = place;
    this.log = log;
  }

  /** Call it when a run has begun. An idle peer does not look. */
  void watch() {
    if (!due.getAndSet(true)) {
      var _ = thread.schedule(this::look, PERIOD_MS, MILLISECONDS);
    }
  }

  /** Writes the stream's draft now. A hung disk holds up the action only for a moment. */
  void saveThen(RunOutput run, Output.Stream stream, Runnable action) {
    Runnable save =
        () -> {
          byte[] bytes = run.of(stream).onlyInMemory();
          if (bytes != null) {
            extend(drafts.computeIfAbsent(run.of(stream), _ -> new Draft()), bytes, run, stream);
            watch();
          }
        };
    var _ =
        CompletableFuture.runAsync(save, thread)
            .orTimeout(PATIENCE_MS, MILLISECONDS)
            .whenComplete((_, _) -> action.run());
  }

  private void look() {
    due.set(false);
    Map<OutputLog, Draft> next = new HashMap<>();
    for (RunOutput run : running) {
      for (Output.Stream stream : Output.Stream.values()) {
        OutputLog printed = run.of(stream);
        byte[] bytes = printed.onlyInMemory();
        if (bytes != null) {
          Draft draft = drafts.remove(printed);
          next.put(printed, draft == null ? new Draft() : draft);
          if (draft != null && !printed.hasEnded()) {
            extend(draft, bytes, run, stream);
          }
        }
      }
    }
    // Their streams have files now, or are in results.
    for (Draft needless : drafts.values()) {
      var _ = needless.path != null && needless.path.toFile().delete();
    }
    drafts = next;
    if (!next.isEmpty()) {
      watch();
    }
  }

  private void extend(Draft draft, byte[] bytes, RunOutput run, Output.Stream stream) {
    if (bytes.length <= draft.bytes) {
      return;
    }
    try {
      Path path = draft.path != null ? draft.path : place.prepare(run, stream);
      draft.path = path;
      try (OutputFile file = draft.bytes == 0 ? OutputFile.create(path) : OutputFile.reopen(path)) {
        file.append(ByteBuffer.wrap(bytes).position((int) file.totalBytes()));
      }
      draft.bytes = bytes.length;
    } catch (IOException e) {
      draft.bytes = 0;
      log.sayRarely("output", "a crash would lose a task's output while this lasts: " + e);
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
    var _ = Uninterruptibles.awaitTerminationUninterruptibly(thread, PATIENCE_MS, MILLISECONDS);
  }
}
