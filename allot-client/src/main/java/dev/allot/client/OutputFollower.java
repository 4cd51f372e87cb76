package dev.allot.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.allot.api.ApiException;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Result;
import dev.allot.api.Task;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Copies a task's two streams as they come, through all its attempts, until it has a result. */
final class OutputFollower {
  /** A task that ends within this needs no call but the one that waits for its result. */
  private static final long FIRST_PAUSE_MS = 100;

  private static final long LONGEST_PAUSE_MS = 1_000;
  private static final long HOLD_MS = 5_000;

  /** A peer forgets a reader after a minute, and a sink can block for longer, as a pager does. */
  private static final long REMINDER_SECONDS = 15;

  private final AllotClient client;
  private final String id;
  private final List<Copy> copies;
  private int attempt;
  private volatile boolean abandoned;

  OutputFollower(AllotClient client, String id, OutputSink out, OutputSink err) {
    this.client = client;
    this.id = id;
    copies = List.of(new Copy(Output.Stream.STDOUT, out), new Copy(Output.Stream.STDERR, err));
  }

  Task follow() throws IOException {
    var pause = new Pause();
    Task task;
    do {
      task = pause.thenRead();
      if (task.attempts() > attempt) {
        begin(task.attempts());
        copyBoth(task);
        pause = new Pause();
      } else if (task.result() != null && attempt > 0) {
        copyBoth(task);
      }
    } while (task.result() == null);
    // The run of a task that was cancelled or lost has no end to reach.
    boolean ranToItsEnd = requireNonNull(task.result()).exitCode() != null;
    for (Copy copy : copies) {
      if (ranToItsEnd && copy.missing != null) {
        throw copy.lost(copy.missing);
      }
    }
    for (Copy copy : copies) {
      copy.sink.finish();
    }
    return task;
  }

  private void begin(int next) throws IOException {
    for (Copy copy : copies) {
      if (attempt > 0) {
        copy.sink.restart(next);
      }
      copy.offset = 0;
    }
    attempt = next;
  }

  /** Each stream has a thread, as a command may fill either one first. */
  private void copyBoth(Task task) throws IOException {
    CompletionService<Boolean> threads =
        new ExecutorCompletionService<>(Thread.ofPlatform().name("output").daemon()::start);
    int left = 0;
    for (Copy copy : copies) {
      if (!copy.completeFrom(task.result())) {
        var _ = threads.submit(() -> copy.untilEnd(task));
        left++;
      }
    }
    try {
      while (left > 0) {
        Future<Boolean> done = threads.poll(REMINDER_SECONDS, SECONDS);
        if (done == null) {
          copies.forEach(Copy::remindPeer);
        } else {
          done.get();
          left--;
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while following task " + id);
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw new IllegalStateException(e);
      }
    } finally {
      abandoned = left > 0;
    }
  }

  /** Grows while nothing happens, and ends at once when the task has a result. */
  private final class Pause {
    private long ms = FIRST_PAUSE_MS;

    Task thenRead() {
      Task task = client.task(id, Duration.ofMillis(ms));
      ms = Math.min(ms * 3 / 2, LONGEST_PAUSE_MS);
      return task;
    }
  }

  /** One stream of the present attempt. */
  private final class Copy {
    final Output.Stream stream;
    final OutputSink sink;
    volatile long offset;
    volatile boolean writing;

    /** Why its end was not reached. */
    @Nullable String missing;

    Copy(Output.Stream stream, OutputSink sink) {
      this.stream = stream;
      this.sink = sink;
    }

    /** Returns whether the result had all that was left to copy. */
    boolean completeFrom(@Nullable Result result) throws IOException {
      missing = null;
      Output rest =
          result == null || result.exitCode() == null ? null : result.output(stream, offset);
      if (rest == null || rest.offset() != offset) {
        return false;
      }
      take(rest);
      return true;
    }

    /** Returns whether it reached the end of the attempt's stream. */
    boolean untilEnd(Task first) throws IOException {
      var pause = new Pause();
      Task task = first;
      while (!abandoned) {
        try {
          Output piece = client.output(id, new OutputQuery(attempt, stream, offset, HOLD_MS, true));
          take(piece);
          if (piece.ended()) {
            return true;
          }
          if (piece.bytes().length > 0) {
            pause = new Pause();
            continue;
          }
        } catch (ApiException e) {
          // While the attempt stands, its peer may only be slow, or about to be replaced.
          if (task.result() != null || task.attempts() > attempt) {
            missing = e.getMessage();
            return false;
          }
        }
        task = pause.thenRead();
      }
      return false;
    }

    private void take(Output piece) throws IOException {
      if (piece.offset() != offset) {
        throw lost("its peer no longer has what comes next");
      }
      if (piece.bytes().length > 0 && !abandoned) {
        writing = true;
        sink.write(piece.bytes());
        writing = false;
        offset = piece.end();
      }
    }

    void remindPeer() {
      try {
        if (writing) {
          var _ = client.output(id, new OutputQuery(attempt, stream, offset, 0, true));
        }
      } catch (ApiException _) {
        // The copy's own next call finds out what is wrong.
      }
    }

    OutputLostException lost(String cause) {
      String name = stream.name().toLowerCase(Locale.ROOT);
      return new OutputLostException(
          "the task's " + name + " is missing from byte " + offset + " on: " + cause);
    }
  }
}
