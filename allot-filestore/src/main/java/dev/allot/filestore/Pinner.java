package dev.allot.filestore;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.allot.api.JobInput;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.exec.host.Folders;
import dev.allot.files.JobChain;
import dev.allot.lane.FileLane;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The sweeper's part in pinning the jobs that tasks wait for. The shards keep nothing of an expired
 * result for a task from level 5, even while the store is away, so pins that cannot be written go
 * to its own disk.
 */
final class Pinner {
  /** For so long a missing pin is expected from the disk of an earlier sweeper. */
  private static final Duration PATIENCE = Duration.ofDays(1);

  /** A lane with a long backlog is looked at more seldom. */
  private static final int REST_PER_WORK = 50;

  private final JobOutputs outputs;
  private final PoolFacts pool;

  private final ObjectStore store;
  private final FolderStore held;
  private final JobOutputs heldOutputs;
  private final Cache<List<?>, Stopwatch> lacking =
      CacheBuilder.newBuilder().expireAfterAccess(PATIENCE).build();
  private final Map<Long, Long> dueAtNanos = new HashMap<>();

  Pinner(ObjectStore store, PoolFacts pool, Path heldFolder) {
    this.store = store;
    held = new FolderStore(heldFolder);
    heldOutputs = new JobOutputs(held, pool);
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
      pin(lane, job, runningToo, _ -> {});
    }
    long restNanos = REST_PER_WORK * (System.nanoTime() - beganNanos);
    long mostNanos = TimeUnit.MILLISECONDS.toNanos(lane.retentionMs() / 4);
    dueAtNanos.put(lane.identity(), System.nanoTime() + Math.min(restNanos, mostNanos));
  }

  /** Returns false if the job may have files that no pin in the store names yet. */
  boolean pin(FileLane lane, JobInput job, boolean runningToo, Consumer<String> damaged)
      throws IOException {
    JobChain chain = outputs.chain(lane, job);
    if (chain == null
        || chain.succeeded() > JobOutputs.MOST_TASKS
        || !(runningToo || chain.ended())) {
      return true;
    }
    if (shardsKeep(job) && outputs.live(lane, chain).listsAll()) {
      pinForReruns(lane, job, chain, damaged);
      return true;
    }
    try {
      return outputs.pin(lane, job, chain, damaged)
          || Loading.get(lacking, List.of(lane.identity(), job), Stopwatch::createStarted)
                  .elapsed()
                  .compareTo(PATIENCE)
              > 0;
    } catch (IOException _) {
      Files.createDirectories(held.root());
      held.put(ObjectStore.MARK, new byte[1]);
      return heldOutputs.pin(lane, job, chain, _ -> {});
    }
  }

  /** A task from level 5 names no id, and so does not keep its job's record. */
  private boolean shardsKeep(JobInput job) {
    return job.jobId() != null;
  }

  /** The shards' rows go once its followers have ended, and one of them may then be rerun. */
  private void pinForReruns(FileLane lane, JobInput job, JobChain chain, Consumer<String> damaged) {
    try {
      outputs.pin(lane, job, chain, damaged);
    } catch (IOException _) {
      // The next review tries again, and no waiting task depends on it.
    }
  }

  /** Also for a peer that sweeps no longer. */
  void writeHeld() throws IOException {
    List<String> keys = heldKeys(ObjectKeys.LANES);
    for (String key : keys) {
      store.put(key, requireNonNull(held.get(key)));
      held.delete(key);
    }
    if (!keys.isEmpty()) {
      Folders.wipe(held.root());
    }
  }

  List<Pin> heldOf(FileLane lane) throws IOException {
    List<Pin> pins = new ArrayList<>();
    for (String key : heldKeys(new ObjectKeys(lane.identity()).pins())) {
      pins.add(Pin.read(held, key));
    }
    return pins;
  }

  private List<String> heldKeys(String prefix) throws IOException {
    return Files.exists(held.root().resolve(ObjectStore.MARK))
        ? held.list(prefix).stream()
            .map(ObjectStore.Listed::key)
            .filter(ObjectKeys::isFinished)
            .toList()
        : List.of();
  }
}
