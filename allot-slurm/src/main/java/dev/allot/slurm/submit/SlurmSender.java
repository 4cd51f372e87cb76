package dev.allot.slurm.submit;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.client.AllotClient;
import dev.allot.client.process.CallingProcess;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmTag;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets one job into the pool. A caller takes a failure to mean that there is no job, and may send
 * it again. So once the pool may have any of it, this waits through an outage of any length.
 */
final class SlurmSender {
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration WAIT_FOR_SENDING = Duration.ofSeconds(30);

  private final SlurmCaller caller;
  private final String command;
  private final Consumer<String> warn;
  private final List<Long> indexes;

  /** A task of the job that the pool may have. */
  private volatile @Nullable TaskRequest inPool;

  private final Semaphore sending = new Semaphore(1, true);
  private volatile boolean stopped;

  record Sent(List<TaskRequest> tasks, Submission first) {}

  SlurmSender(SlurmCaller caller, String command, List<Long> indexes, Consumer<String> warn) {
    this.warn = warn;
    this.caller = caller;
    this.command = command;
    this.indexes = indexes;
  }

  Sent send(Supplier<List<TaskRequest>> tasks) {
    return cancellingIfStopped(() -> storeWhole(tasks.get()));
  }

  /** Cancels the job if the work throws, or this process is told to end meanwhile. */
  <T> T cancellingIfStopped(Supplier<T> work) {
    var onSignal = new Thread(this::stop);
    CallingProcess.current().addExitHook(onSignal);
    try {
      return work.get();
    } catch (RuntimeException e) {
      cancel();
      throw e;
    } finally {
      var _ = CallingProcess.current().removeExitHook(onSignal);
    }
  }

  /** No element starts before the pool has them all, as a cancel would miss those still unsent. */
  private Sent storeWhole(List<TaskRequest> tasks) {
    if (indexes.size() <= AllotClient.ELEMENTS_PER_REQUEST) {
      return store(tasks);
    }
    Sent sent = store(tasks.stream().map(each -> each.toBuilder().hold(true).build()).toList());
    TaskRequest asked = tasks.getFirst();
    if (!stopped && !Boolean.TRUE.equals(asked.hold())) {
      String name = requireNonNull(asked.job());
      var _ = persistently(() -> caller.client().releaseJob(asked.lane(), name));
    }
    return sent;
  }

  private List<Submission> submit(List<TaskRequest> tasks) {
    awaitTurn();
    try {
      return indexes.isEmpty()
          ? caller.client().submit(tasks)
          : List.of(caller.client().submitArray(tasks.getFirst(), indexes, this::letStopIn));
    } finally {
      sending.release();
    }
  }

  /** After a stop the turn never comes, and a resident JVM then interrupts the command. */
  private void awaitTurn() {
    try {
      sending.acquire();
    } catch (InterruptedException _) {
      throw new CallingProcess.Gone();
    }
  }

  private void letStopIn() {
    sending.release();
    awaitTurn();
  }

  /** A cancel misses what is stored after it, so this lets a request end, and no other begin. */
  private void stop() {
    stopped = true;
    boolean quiet;
    try {
      quiet = sending.tryAcquire(WAIT_FOR_SENDING.toSeconds(), TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      quiet = false;
    }
    cancel();
    TaskRequest task = inPool;
    if (!quiet && task != null) {
      caller.say(
          "%s: error: some of the job may be left, so use `allot job cancel %s`"
              .formatted(command, task.job()));
    }
  }

  /** The tasks have keys, so sending them again is safe. */
  private Sent store(List<TaskRequest> tasks) {
    try {
      List<Submission> answers = sendFirst(tasks);
      if (answers.stream().allMatch(answer -> answer.status() == Submission.Status.REFUSED)) {
        inPool = null;
      } else if (answers.stream().anyMatch(answer -> answer.error() != null)) {
        return persistently(() -> whole(tasks, submit(tasks)));
      }
      return whole(tasks, answers);
    } catch (ApiException e) {
      List<TaskRequest> plainer = inPool == null ? without(e.error().message(), tasks) : tasks;
      if (!plainer.getFirst().equals(tasks.getFirst())) {
        return store(plainer);
      }
      throw SlurmSubmission.failed(
          e.error()
                  .message()
                  .replace("tasks[0].", "")
                  .replaceFirst("^after\\w*:", "Job dependency problem:")
              + (inPool == null
                  ? ""
                  : "; some of it may have run, so see sacct before you send it again"));
    }
  }

  /** A job runs without what this pool cannot do, if that changes nothing of its work. */
  private List<TaskRequest> without(String refusal, List<TaskRequest> tasks) {
    if (refusal.matches("(?s)[^:]*singleton: (needs level|unknown field).*")) {
      // No job is in a line yet, so it names them all.
      warn.accept("singletons that are sent at once can overlap until `allot upgrade finish`");
      Map<String, String> tags = new TreeMap<>(requireNonNull(tasks.getFirst().tags()));
      tags.remove(SlurmTag.IN_LINE.key());
      return tasks.stream()
          .map(task -> task.toBuilder().singleton(null).tags(tags).build())
          .toList();
    }
    if (refusal.matches("(?s).*notify_(to|on)\\b.*")) {
      // A peer of an earlier release goes on to list all the fields that it knows.
      warn.accept(
          "--mail-type is ignored: "
              + refusal.replaceAll(".*notify_(to|on): |; the fields here.*", ""));
      return tasks.stream()
          .map(task -> task.toBuilder().notifyTo(null).notifyOn(null).build())
          .toList();
    }
    return tasks;
  }

  private List<Submission> sendFirst(List<TaskRequest> tasks) {
    inPool = tasks.getFirst();
    try {
      return submit(tasks);
    } catch (ApiException e) {
      // The tasks are alike, so an invalid one stops the very first request.
      if (e.error().code() != ApiError.Code.UNAUTHORIZED) {
        inPool = null;
      }
      throw e;
    }
  }

  private static Sent whole(List<TaskRequest> tasks, List<Submission> answers) {
    ApiError error =
        answers.stream().map(Submission::error).filter(Objects::nonNull).findFirst().orElse(null);
    if (error != null) {
      throw new ApiException(error);
    }
    return new Sent(tasks, answers.getFirst());
  }

  private <T> T persistently(Supplier<T> call) {
    for (boolean first = true; ; first = false) {
      try {
        return call.get();
      } catch (ApiException e) {
        if (e.error().code() != ApiError.Code.UNAVAILABLE) {
          throw e;
        }
        if (first && !caller.readsBothAsOne()) {
          caller.say(command + ": the pool may have the job already, so this waits for its answer");
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }

  private void cancel() {
    TaskRequest task = inPool;
    if (task == null) {
      return;
    }
    try {
      var _ = caller.client().cancelJob(task.lane(), requireNonNull(task.job()));
    } catch (ApiException e) {
      caller.say(
          "%s: error: the job may still run, so use `allot job cancel %s`: %s"
              .formatted(command, task.job(), e.getMessage()));
    }
  }
}
