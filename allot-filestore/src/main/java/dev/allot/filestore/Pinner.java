package dev.allot.filestore;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableTable;
import com.google.common.collect.Table;
import dev.allot.api.JobInput;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.files.JobChain;
import dev.allot.lane.FileLane;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The sweeper's part in pinning the jobs that tasks wait for. Results expire whether or not the
 * store serves, so it holds the pins that it cannot write.
 */
final class Pinner {
  private static final int MOST_TASKS_HELD = 1_000_000;

  /** A lane with a long backlog is looked at more seldom. */
  private static final int REST_PER_WORK = 50;

  private final JobOutputs outputs;
  private final PoolFacts pool;
  private final Table<Long, JobInput, Pin> held = HashBasedTable.create();
  private final Map<Long, Long> dueAtNanos = new HashMap<>();

  Pinner(ObjectStore store, PoolFacts pool) {
    outputs = new JobOutputs(store, pool);
    this.pool = pool;
  }

  /** The jobs that the task takes files from, or that its rerun would. */
  static Stream<JobInput> jobsOf(Task task) {
    TaskRequest toRerun = task.request();
    List<JobInput> inputs = toRerun == null ? task.inputFrom() : toRerun.inputFrom();
    return requireNonNullElse(inputs, List.<JobInput>of()).stream()
        .map(input -> new JobInput(input.job(), null, null, input.jobId()));
  }

  /**
   * Between sweeps, as the retention may be shortened at any time. A job that is still running
   * would get a small pin each time, so it is left to the sweeps if they go on.
   */
  void review(FileLane lane, boolean runningToo) throws IOException {
    long beganNanos = System.nanoTime();
    if (beganNanos - dueAtNanos.getOrDefault(lane.identity(), beganNanos) < 0) {
      return;
    }
    Set<JobInput> awaited = new HashSet<>();
    pool.forEachTask(
        TaskQuery.ALL.inLane(lane.path()).inStates(LaneSweep.UNFINISHED),
        task -> jobsOf(task).forEach(awaited::add));
    for (JobInput job : awaited) {
      pin(lane, job, runningToo);
    }
    long restNanos = REST_PER_WORK * (System.nanoTime() - beganNanos);
    long mostNanos = TimeUnit.MILLISECONDS.toNanos(lane.retentionMs() / 4);
    dueAtNanos.put(lane.identity(), System.nanoTime() + Math.min(restNanos, mostNanos));
  }

  void pin(FileLane lane, JobInput job, boolean runningToo) throws IOException {
    JobChain chain = outputs.chain(lane, job);
    if (chain == null
        || chain.succeeded() > JobOutputs.MOST_TASKS
        || !(runningToo || chain.ended())) {
      return;
    }
    Pin live = outputs.live(chain);
    JobInput exact = job.withJobId(live.id());
    Pin before = held.remove(lane.identity(), exact);
    write(lane.identity(), exact, before == null ? live : Pin.sum(List.of(before, live)));
  }

  private void write(long lane, JobInput job, Pin pin) {
    try {
      outputs.pin(lane, job, pin);
    } catch (IOException _) {
      if (held.values().stream().mapToLong(each -> each.tasks().size()).sum() < MOST_TASKS_HELD) {
        held.put(lane, job, pin);
      }
    }
  }

  void writeHeld() {
    var earlier = ImmutableTable.copyOf(held);
    held.clear();
    earlier
        .cellSet()
        .forEach(each -> write(each.getRowKey(), each.getColumnKey(), each.getValue()));
  }

  Collection<Pin> heldOf(FileLane lane) {
    return held.row(lane.identity()).values();
  }
}
