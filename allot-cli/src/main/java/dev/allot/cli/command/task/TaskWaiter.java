package dev.allot.cli.command.task;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Range;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.api.ApiException;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.cli.command.ExitGuard;
import dev.allot.cli.command.Stdio;
import dev.allot.cli.output.LateNotice;
import dev.allot.cli.output.TaskText;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import dev.allot.client.OutputLostException;
import dev.allot.client.OutputSink;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Optional;

/**
 * Makes a task behave as a local command does: its two streams as they come, then its exit code.
 */
final class TaskWaiter {
  /** For a task that has no failing exit code of its own, and for output that is not whole. */
  private static final int NO_EXIT_CODE = 125;

  /** A shell exits with 128 plus the signal that killed its command. */
  private static final Range<Integer> SIGNALLED = Range.closed(128 + 1, 128 + 64);

  private static final Duration RELEASE_PATIENCE = Duration.ofSeconds(2);

  private final AllotClient client;
  private final Stdio stdio;
  private final PrintWriter err;

  private boolean hasFailedByItself;

  TaskWaiter(AllotClient client, Stdio stdio, PrintWriter err) {
    this.client = client;
    this.stdio = stdio;
    this.err = err;
  }

  /** Returns the exit code. */
  int await(String id, TaskRequest request) {
    // The task outlives this command, so whoever stops waiting is told its id.
    String notice = "task " + id + " may go on; `allot task` shows it and `allot cancel` ends it";
    Task finished;
    try (var _ = new ExitGuard(() -> giveUp(id, notice));
        var _ = LateNotice.ofStuckTask(client, () -> Optional.of(id), err);
        OutputSink out = outputSink(request)) {
      finished = request.sleepMs() != null ? client.await(id) : client.await(id, out, errorSink());
    } catch (IOException | ApiException e) {
      if (Stdio.readerHasLeft(e)) {
        release(id);
        return NO_EXIT_CODE;
      }
      err.println("allot: " + Text.printableLines(String.valueOf(e.getMessage())));
      Task ended = e instanceof OutputLostException lost ? lost.finishedTask() : null;
      if (ended == null) {
        giveUp(id, notice);
      } else {
        sayOutcome(ended);
      }
      return NO_EXIT_CODE;
    }
    if (finished.state() == Task.State.SUCCEEDED) {
      if (requireNonNull(finished.result()).reason() != null) {
        sayOutcome(finished);
      }
      return 0;
    }
    if (finished.wasSkipped()) {
      sayOutcome(finished);
      return 0;
    }
    Result result = requireNonNull(finished.result());
    boolean hasFailingCode = result.exitCode() != null && result.exitCode() != 0;
    hasFailedByItself =
        finished.state() == Task.State.FAILED
            && result.reason() == null
            && !SIGNALLED.contains(requireNonNullElse(result.exitCode(), 0));
    if (!hasFailingCode || result.reason() != null || TaskText.slowingOfFailure(finished) != null) {
      sayOutcome(finished);
    }
    return hasFailingCode ? requireNonNull(result.exitCode()) : NO_EXIT_CODE;
  }

  /** Whether the command chose its failing exit code, and was not killed, lost or left running. */
  boolean hasFailedByItself() {
    return hasFailedByItself;
  }

  private void sayOutcome(Task task) {
    err.println("allot: task " + task.id() + " " + Text.printable(TaskText.outcome(task)));
  }

  private void giveUp(String id, String notice) {
    err.println("allot: " + notice);
    release(id);
  }

  /**
   * Tells the task's peer that nothing is left to read, or it would hold the task for this reader.
   */
  private void release(String id) {

    Uninterruptibles.joinUninterruptibly(
        Thread.ofPlatform().daemon().start(() -> client.stopReading(id)), RELEASE_PATIENCE);
  }

  /** A terminal or a log shows every attempt. Anything else is data, and gets one copy. */
  private OutputSink outputSink(TaskRequest request) throws IOException {
    if (request.hasRetries() && !stdio.outputIsDevice()) {
      return OutputSink.lastAttempt(stdio.out());
    }
    if (stdio.outputIsDevice() || stdio.outputIsMerged()) {
      return OutputSink.everyAttempt(stdio.out());
    }
    // If the file has grown by more than was written here, others write to it too.
    long start = stdio.outputSize();
    return OutputSink.oneCopy(stdio.out(), bytes -> stdio.truncateOutput(start + bytes, start));
  }

  private OutputSink errorSink() {
    return new OutputSink() {
      @Override
      public void write(byte[] bytes) throws IOException {
        stdio.err().write(bytes);
      }

      @Override
      public void restart(int attempt) {
        err.println("[allot: attempt " + attempt + "]");
      }
    };
  }
}
