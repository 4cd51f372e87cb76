package dev.allot.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.allot.api.Output;
import dev.allot.api.Task;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;

/** Copies a task's two streams as they come, through all its attempts, until it has a result. */
final class OutputTailer {
  /** A peer forgets a reader after a minute, and a sink can block for longer, as a pager does. */
  private static final long REMINDER_SECONDS = 15;

  private final AllotClient client;
  private final String id;
  private final List<StreamCopy> copies;

  OutputTailer(AllotClient client, String id, OutputSink out, OutputSink err) {
    this.client = client;
    this.id = id;
    copies =
        List.of(
            new StreamCopy(client, id, Output.Stream.STDOUT, out),
            new StreamCopy(client, id, Output.Stream.STDERR, err));
  }

  Task follow() throws IOException {
    var poll = new TaskPoll(client, id);
    Task task = poll.next();
    for (List<StreamCopy> due = due(task); !due.isEmpty() || task.result() == null; ) {
      if (!due.isEmpty()) {
        copyAll(due, task);
        poll = new TaskPoll(client, id);
      }
      task = task.result() == null ? poll.next() : task;
      due = due(task);
    }
    for (StreamCopy copy : copies) {
      copy.checkWhole(task);
    }
    for (StreamCopy copy : copies) {
      copy.finish();
    }
    return task;
  }

  /** The streams that have yet to copy the earliest attempt that either of them needs. */
  private List<StreamCopy> due(Task task) {
    List<StreamCopy> open = copies.stream().filter(copy -> !copy.isThrough(task)).toList();
    int earliest = open.stream().mapToInt(copy -> copy.nextAttempt(task)).min().orElse(0);
    return open.stream().filter(copy -> copy.nextAttempt(task) == earliest).toList();
  }

  /** Each stream has a thread, as a command may fill either one first. */
  private void copyAll(List<StreamCopy> due, Task task) throws IOException {
    CompletionService<Boolean> threads =
        new ExecutorCompletionService<>(Thread.ofPlatform().name("output").daemon()::start);
    boolean copied = false;
    try {
      for (StreamCopy copy : due) {
        copy.aimAtNextAttempt(task);
      }
      int left = 0;
      for (StreamCopy copy : due) {
        if (!copy.completeFromResult(task)) {
          var _ = threads.submit(() -> copy.untilEnd(task));
          left++;
        }
      }
      while (left > 0) {
        Future<Boolean> done = threads.poll(REMINDER_SECONDS, SECONDS);
        if (done == null) {
          copies.forEach(StreamCopy::remindPeer);
        } else {
          done.get();
          left--;
        }
      }
      copied = true;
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
      if (!copied) {
        copies.forEach(StreamCopy::abandon);
        ClientExchange.inBackground(() -> client.stopReading(id));
      }
    }
  }
}
