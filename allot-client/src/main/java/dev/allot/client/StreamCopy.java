package dev.allot.client;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Result;
import dev.allot.api.Task;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One stream of a task. Only the output call knows what is lost: a task's state does not tell. */
final class StreamCopy {
  private static final long HOLD_MS = 5_000;

  /** How long the stream of an attempt that is over may give neither bytes nor its end. */
  private static final Duration STALL_LIMIT = Duration.ofSeconds(30);

  private final AllotClient client;
  private final String id;
  private final Output.Stream stream;
  private final OutputSink sink;

  /** The attempt to read. The sink has the bytes of {@link #attempt}, up to {@link #offset}. */
  private int wanted;

  private volatile int attempt;
  private volatile long offset;
  private boolean ended = true;
  private volatile boolean writing;
  private volatile boolean abandoned;

  /** Why the attempt's end was not reached. */
  private @Nullable String missing;

  StreamCopy(AllotClient client, String id, Output.Stream stream, OutputSink sink) {
    this.client = client;
    this.id = id;
    this.stream = stream;
    this.sink = sink;
  }

  /** A peer can give an attempt back unstarted, so the count can fall. */
  boolean isThrough(Task task) {
    return attempt > task.attempts() || (ended && attempt == task.attempts());
  }

  int nextAttempt(Task task) {
    return !sink.showsEveryAttempt() ? task.attempts() : ended ? attempt + 1 : attempt;
  }

  /** A sink that drops what it has is restarted only once the new attempt has shown itself. */
  void aimAtNextAttempt(Task task) throws IOException {
    wanted = nextAttempt(task);
    if (sink.showsEveryAttempt()) {
      enter();
    }
  }

  /** Returns whether the result had all that was left to copy. */
  boolean completeFromResult(Task task) throws IOException {
    Result result = task.result();
    if (result == null || result.exitCode() == null || wanted != task.attempts()) {
      return false;
    }
    Output rest = result.output(stream, wantedOffset());
    if (rest == null || rest.offset() != wantedOffset()) {
      return false;
    }
    take(rest, task);
    return true;
  }

  /** Returns false if the attempt ceased to matter before its end. */
  boolean untilEnd(Task first) throws IOException {
    var poll = new TaskPoll(client, id);
    var pieces = new ReadAhead(query -> client.output(id, query));
    Task task = first;
    long progressNs = System.nanoTime();
    while (!abandoned && wanted <= task.attempts()) {
      boolean isEarlier = wanted < task.attempts();
      if (isEarlier && !sink.showsEveryAttempt()) {
        break;
      }
      // Until the attempt is over, its peer may only be slow, or about to be replaced.
      boolean isOver = isEarlier || task.result() != null;
      boolean hasStalled = isOver && System.nanoTime() - progressNs > STALL_LIMIT.toNanos();
      Output piece = null;
      String cause = "it was cut short";
      try {
        piece = pieces.read(new OutputQuery(wanted, stream, wantedOffset(), HOLD_MS, true));
      } catch (ApiException e) {
        boolean isGone = e.error().code() == ApiError.Code.NOT_FOUND;
        if (isOver && !isEarlier && !isGone) {
          throw e;
        }
        hasStalled |= isOver && isGone;
        cause = e.error().message();
      }
      if (piece != null && isNews(piece, isOver)) {
        take(piece, piece.offset() == wantedOffset() ? task : client.task(id));
        if (ended) {
          return true;
        }
        poll = new TaskPoll(client, id);
        progressNs = System.nanoTime();
      } else if (hasStalled) {
        enter();
        ended = true;
        missing = cause;
        return true;
      } else {
        task = poll.next();
        progressNs = isOver ? progressNs : System.nanoTime();
      }
    }
    return false;
  }

  /** An attempt that ends with no bytes may never have started, and the next has its number. */
  private boolean isNews(Output piece, boolean isOver) {
    return piece.end() != wantedOffset() || (piece.ended() && (isOver || piece.end() > 0));
  }

  private long wantedOffset() {
    return wanted == attempt ? offset : 0;
  }

  private void enter() throws IOException {
    if (wanted != attempt && !abandoned) {
      markGap();
      if (attempt > 0) {
        sink.restart(wanted);
      }
      offset = 0;
      attempt = wanted;
      ended = false;
    }
  }

  private void take(Output piece, Task task) throws IOException {
    enter();
    if (piece.offset() != offset) {
      missing = "its peer no longer has what comes next";
      if (attempt >= task.attempts()) {
        checkWhole(task);
      }
      if (!sink.showsEveryAttempt()) {
        ended = true;
        return;
      }
      markGap();
    }
    if (piece.bytes().length > 0 && !abandoned) {
      writing = true;
      sink.write(piece.bytes());
      writing = false;
    }
    offset = piece.end();
    ended = piece.ended();
  }

  private void markGap() throws IOException {
    if (missing != null && sink.showsEveryAttempt()) {
      sink.gap(attempt, missing);
    }
    missing = null;
  }

  void checkWhole(Task task) throws OutputLostException {
    if (missing != null) {
      String name = stream.name().toLowerCase(Locale.ROOT);
      throw new OutputLostException(
          "the task's " + name + " is missing from byte " + offset + " on: " + missing, task);
    }
  }

  void finish() throws IOException {
    sink.finish();
  }

  void abandon() {
    abandoned = true;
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
}
