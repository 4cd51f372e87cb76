package dev.allot.workload.load;

import dev.allot.api.ApiError;
import dev.allot.api.Task;
import dev.allot.workload.format.Arrivals;
import dev.allot.workload.format.TaskStream;
import dev.allot.workload.history.TaskLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Makes each stream's tasks when they are due, and keeps count of the unfinished ones. */
final class Streams implements TaskSender.Listener {
  /** A burst or a closed loop waits for acknowledgements beyond this. A Poisson stream never. */
  private static final int MOST_UNACKNOWLEDGED = 20_000;

  /** Arrivals that are not watched are gathered for this long. */
  private static final long GATHER_MICROS = 2000;

  private static final class Source {
    final int index;
    final TaskStream stream;
    final Arrivals arrivals;
    int unfinished;
    int unacknowledged;
    long owedByBursts;

    Source(int index, TaskStream stream, Arrivals arrivals) {
      this.index = index;
      this.stream = stream;
      this.arrivals = arrivals;
    }
  }

  private final Clock clock;
  private final TaskLog tasks;
  private final TaskSender sender;
  private final List<Source> sources = new ArrayList<>();
  private final Set<Source> toRefill = new LinkedHashSet<>();

  /** By task. An id is needed only to cancel, so it is dropped with the result. */
  private final List<@Nullable String> ids = new ArrayList<>();

  private boolean stopped;
  private long accepted;
  private long finished;
  private long open;

  Streams(Client client, SplittableRandom random) {
    clock = client.clock();
    tasks = client.tasks();
    sender = new TaskSender(client, random, this);
    List<Arrivals> arrivals = Arrivals.of(client.workload());
    for (int i = 0; i < arrivals.size(); i++) {
      sources.add(new Source(i, client.workload().streams().get(i), arrivals.get(i)));
    }
  }

  void start() {
    sources.forEach(this::awaitArrival);
  }

  void stop() {
    stopped = true;
    sender.close();
  }

  /** Takes a page of the result feed. */
  void finished(List<Task> page) {
    for (Task result : page) {
      int task = tasks.numberOf(result.key());
      if (task < 0) {
        continue;
      }
      // A result can overtake the acknowledgement, and proves as much.
      stored(task, result.id(), clock.now());
      if (tasks.finish(task, result, clock.now())) {
        finished++;
        ids.set(task, null);
        close(task);
      }
    }
    refill();
  }

  @Override
  public void stored(int task, String id, long sentAt) {
    if (tasks.accept(task, id, sentAt, clock.now())) {
      accepted++;
      ids.set(task, id);
      answered(task);
    }
  }

  @Override
  public void abandoned(int task) {
    answered(task);
    close(task);
  }

  /** The id of a task that is accepted and has no result yet. */
  @Nullable String unfinishedId(int task) {
    return ids.get(task);
  }

  long accepted() {
    return accepted;
  }

  long finished() {
    return finished;
  }

  /** Tasks that are still owed an acknowledgement or a result. */
  long open() {
    return open;
  }

  @Nullable ApiError lastError() {
    return sender.lastError();
  }

  private void awaitArrival(Source source) {
    long next = source.arrivals.nextMicros();
    if (next != Arrivals.NO_MORE) {
      long gathered =
          source.stream.watchWait() ? next : Math.ceilDiv(next, GATHER_MICROS) * GATHER_MICROS;
      clock.at(gathered, () -> arrive(source));
    }
  }

  private void arrive(Source source) {
    long now = clock.now();
    while (source.arrivals.nextMicros() <= now) {
      long meantAt = source.arrivals.nextMicros();
      int count = source.arrivals.advance();
      if (source.stream.watchWait() || source.stream.arrival().perS() != null) {
        make(source, count, meantAt);
      } else {
        source.owedByBursts += count;
      }
    }
    refillSoon(source);
    awaitArrival(source);
  }

  /** Streams that are due at the same moment share their batches. */
  private void refillSoon(Source source) {
    if (toRefill.isEmpty()) {
      clock.afterMs(0, this::refill);
    }
    toRefill.add(source);
  }

  private void refill() {
    long now = clock.now();
    List<Source> due = stopped ? List.of() : List.copyOf(toRefill);
    toRefill.clear();
    for (Source source : due) {
      long wanted = source.owedByBursts + source.arrivals.shortfall(now, source.unfinished);
      int count =
          Math.clamp(
              MOST_UNACKNOWLEDGED - source.unacknowledged,
              0,
              (int) Math.min(wanted, MOST_UNACKNOWLEDGED));
      source.owedByBursts = Math.max(0, source.owedByBursts - count);
      make(source, count, now);
    }
    sender.flush();
  }

  private void make(Source source, int count, long meantAt) {
    int[] made = new int[count];
    for (int i = 0; i < count; i++) {
      made[i] = tasks.add(source.index, source.arrivals.drawDurationMs(), meantAt);
      ids.add(null);
    }
    source.unfinished += count;
    source.unacknowledged += count;
    open += count;
    if (source.stream.watchWait()) {
      sender.sendWatched(made);
    } else {
      Arrays.stream(made).forEach(sender::queue);
    }
  }

  private void answered(int task) {
    Source source = sources.get(tasks.stream(task));
    if (source.unacknowledged-- == MOST_UNACKNOWLEDGED) {
      refillSoon(source);
    }
  }

  private void close(int task) {
    Source source = sources.get(tasks.stream(task));
    source.unfinished--;
    open--;
    refillSoon(source);
  }
}
