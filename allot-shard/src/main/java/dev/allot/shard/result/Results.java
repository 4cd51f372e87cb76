package dev.allot.shard.result;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Explanation;
import dev.allot.api.FirstSender;
import dev.allot.api.Result;
import dev.allot.api.Step;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.codec.Codec;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.ResultBlock;
import dev.allot.shard.model.TaskRow;
import dev.allot.shard.queue.CommonParts;
import dev.allot.shard.queue.OpenTask;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.shard.usage.ChargeTally;
import dev.allot.spec.FileSpec;
import dev.allot.spec.TaskSpec;
import dev.allot.task.TaskId;
import dev.allot.task.TaskRef;
import dev.allot.task.TaskRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records each task's one result, and finds it again. */
public final class Results {
  private static final int MAX_BLOCK_TASKS = 256;
  private static final int MAX_BLOCK_CHARS = 128 << 10;
  private static final int RESULTS_PER_COPY = CommonParts.BYTES_PER_COPY / MAX_BLOCK_CHARS;
  private static final int MAX_BLOCKS_READ = 2_048;

  /** Followers of the feed mostly read what was just written. */
  private static final int MAX_RECENT_BYTES = 128 << 10;

  private final ShardState state;
  private final ShardBatch batch;
  private final ChargeTally charges;
  private final Loop loop;
  private final int stamp;
  private final long firstOwnBlock;
  private final Map<TaskRef, List<Consumer<Task>>> watchers = new HashMap<>();
  private final Map<Integer, List<Task>> open = new LinkedHashMap<>();
  private final NavigableMap<Long, ResultBlock> recent = new TreeMap<>();
  private List<Task> unreported = new ArrayList<>();
  private BiConsumer<TaskQueue, Task> onFinish = (_, _) -> {};
  private int openTasks;
  private int openChars;
  private int recentBytes;
  private long committedUpTo;
  private long bytesRecorded;

  public Results(ShardState state, ShardBatch batch, ChargeTally charges, Loop loop, int stamp) {
    this.charges = charges;
    this.loop = loop;
    this.stamp = stamp;
    this.state = state;
    this.batch = batch;
    committedUpTo = state.nextBlock;
    firstOwnBlock = state.nextBlock;
  }

  /** The action is told of each result, once its queue has counted it. */
  public void onFinish(BiConsumer<TaskQueue, Task> action) {
    onFinish = action;
  }

  /** The task as users see it. */
  public Task describe(OpenTask task, Task.State taskState, Claim claim, @Nullable Result result) {
    TaskSpec spec = task.spec();
    List<PeerId> attempts = claim.attempts();
    boolean resultNamesPeer =
        attempts.isEmpty() || (attempts.size() == 1 && result != null && result.peer() != null);
    boolean mayBeRerun = result != null && taskState != Task.State.SUCCEEDED;
    boolean running = taskState == Task.State.RUNNING;
    FileSpec files = result == null ? spec.process().files() : null;
    TaskQueue queue = state.queueOf(task.ref());
    long jobId = state.shownJobIdOf(queue);
    var shown =
        new Task(
            new TaskId(state.shard, task.ref()).toString(),
            spec.key(),
            spec.lane(),
            taskState,
            task.acceptedAtMs(),
            attempts.size(),
            result,
            spec.job().name(),
            resultNamesPeer ? null : attempts.stream().map(PeerId::toString).toList(),
            mayBeRerun ? forRerun(task) : null,
            (running && state.suspended(task.ref())) ? true : null,
            running ? Double.valueOf(speedOf(claim)) : null,
            CommandText.of(spec.process()),
            spec.sender() == null ? null : spec.sender().name(),
            running ? claim.host() : null,
            running ? Long.valueOf(claim.grantedAtMs()) : null,
            claim.ends(),
            spec.process().pathOf(spec.process().stdout()),
            spec.process().pathOf(spec.process().stderr()),
            (running && claim.state() == Claim.State.PARKED) ? Explanation.Cause.SUSPENDED : null,
            spec.job().position(),
            jobId > 0 ? Long.valueOf(jobId) : null,
            spec.tags(),
            result == null ? spec.process().sets() : null,
            files == null ? null : files.inputFrom(),
            queue.control.timeLimitMs(),
            queue.control.maxRunning());
    return running && claim.gang() != null
        ? shown.withMembers(claim.workers().stream().map(PeerId::toString).toList())
        : shown;
  }

  /** As it is shown to those who may run it again. */
  private TaskRequest forRerun(OpenTask task) {
    TaskQueue queue = state.queueOf(task.ref());
    return task.spec().toRequest().toBuilder()
        .firstSender(
            FirstSender.of(task.spec().sender(), queue.lanePart.serial, queue.key().heldIn())
                .withJobIds(task.spec().job().jobIds()))
        .build();
  }

  /** The claim must be with a worker. */
  public double speedOf(Claim claim) {
    return Math.round(1000 * state.speed(claim.task())) / 1000.0;
  }

  /** The caller closes the task's claim and charges it, in the same batch. */
  public void finish(OpenTask task, Task.State finalState, Claim claim, Result result) {
    TaskQueue queue = state.queueOf(task.ref());
    Task finished = describe(task, finalState, claim, result);
    batch.replace(RowKeys.task(task.ref()), task.row(), TaskRow.finished(state.nextBlock));
    state.cache.parts.release(task);
    queue.finished(finalState, state.nextBlock);
    if (finished.wasSkipped()) {
      queue.countSkipped();
    } else if (finalState != Task.State.SUCCEEDED && state.era() > 0) {
      queue.lastFailureBlock = state.nextBlock;
    }
    onFinish.accept(queue, finished);
    long nowMs = loop.wallMs();
    queue.timed(nowMs, result.chargedMs(), workMs(claim, result, nowMs));
    state.changed(queue);
    open.computeIfAbsent(queue.key().lane(), _ -> new ArrayList<>()).add(finished);
    unreported.add(finished);
    state.resultsInTerm++;
    openChars +=
        result.output().length()
            + Step.charsOf(result.steps())
            + (finished.request() == null
                ? TaskRules.sizeOfTags(finished.tags())
                : sizeInBlock(task));
    if (++openTasks == MAX_BLOCK_TASKS || openChars >= MAX_BLOCK_CHARS) {
      closeBlock();
    }
    List<Consumer<Task>> waiting = watchers.isEmpty() ? null : watchers.remove(task.ref());
    if (waiting != null) {
      batch.afterCommit(() -> waiting.forEach(watcher -> watcher.accept(finished)));
    }
  }

  /** A block holds a common part once, but its readers get it with each result. */
  private static int sizeInBlock(OpenTask task) {
    return task.common() == null
        ? TaskRules.size(task.spec())
        : task.row().length + task.common().bytes() / RESULTS_PER_COPY;
  }

  /** From the grant, not the start, as for a short task most of the time is on the way. */
  private static long workMs(Claim claim, Result result, long nowMs) {
    if (result.exitCode() == null) {
      return 0;
    }
    long heldMs = Math.max(0, nowMs - claim.grantedAtMs());
    return Math.round(requireNonNullElse(result.meanSpeed(), 1.0) * (double) heldMs);
  }

  /** Ends the batch's last block, and returns the results that the batch holds. */
  public List<Task> seal() {
    closeBlock();
    if (unreported.isEmpty()) {
      return List.of();
    }
    long upTo = state.nextBlock;
    batch.afterCommit(() -> committedUpTo = upTo);
    List<Task> sealed = unreported;
    unreported = new ArrayList<>();
    return sealed;
  }

  /** The blocks before this one are on three disks. */
  public long committedUpTo() {
    return committedUpTo;
  }

  /** Call it after blocks were rewritten. */
  public void forgetRecent() {
    recent.clear();
    recentBytes = 0;
  }

  /** The size of the blocks made in this term. */
  public long bytesRecorded() {
    return bytesRecorded;
  }

  public Task find(TaskRef task, long block) {
    return findWithLane(task, block).getValue();
  }

  public int laneOf(TaskRef task, long block) {
    return findWithLane(task, block).getKey();
  }

  public Map<String, Task> tasksById(long block) {
    return lanesOf(block)
        .flatMap(lane -> lane.getValue().stream())
        .collect(Collectors.toMap(Task::id, task -> task));
  }

  private Stream<Map.Entry<Integer, List<Task>>> lanesOf(long block) {
    return block == state.nextBlock
        ? open.entrySet().stream()
        : Codec.PLAIN
            .decode(batch.require(RowKeys.results(block)), ResultBlock.class)
            .lanes()
            .stream()
            .map(part -> Map.entry(part.lane(), part.tasks()));
  }

  private Map.Entry<Integer, Task> findWithLane(TaskRef task, long block) {
    String id = new TaskId(state.shard, task).toString();
    return lanesOf(block)
        .flatMap(
            lane ->
                lane.getValue().stream()
                    .filter(each -> each.id().equals(id))
                    .map(found -> Map.entry(lane.getKey(), found)))
        .findFirst()
        .orElseThrow();
  }

  public void watch(TaskRef task, Consumer<Task> watcher) {
    watchers.computeIfAbsent(task, _ -> new ArrayList<>()).add(watcher);
  }

  public void unwatch(TaskRef task, Consumer<Task> watcher) {
    List<Consumer<Task>> waiting = watchers.get(task);
    if (waiting != null && waiting.remove(watcher) && waiting.isEmpty()) {
      watchers.remove(task);
    }
  }

  int stampOf(long block) {
    return block >= firstOwnBlock
        ? stamp
        : Codec.PLAIN
            .decode(batch.require(RowKeys.results(block)), ResultBlock.class)
            .mark()
            .stamp();
  }

  /** Whether this committed block is one of the last few, which are in memory. */
  boolean isRecent(long block) {
    return recent.containsKey(block);
  }

  Iterator<ResultBlock> committedBlocks(long from, int maxBytes) {
    if (recent.containsKey(from)) {
      return recent.subMap(from, committedUpTo).values().iterator();
    }
    return batch
        .scan(RowKeys.results(from), RowKeys.results(committedUpTo), MAX_BLOCKS_READ, maxBytes)
        .stream()
        .map(row -> Codec.PLAIN.decode(row.value(), ResultBlock.class))
        .iterator();
  }

  private void closeBlock() {
    if (open.isEmpty()) {
      return;
    }
    List<ResultBlock.LaneResults> parts = new ArrayList<>(open.size());
    open.forEach((lane, tasks) -> parts.add(ResultBlock.LaneResults.of(lane, tasks, state.level)));
    ResultBlock block =
        new ResultBlock(state.ageMs, parts, new ResultBlock.Mark(stamp, loop.wallMs()));
    recent.put(state.nextBlock, block);
    batch.insert(RowKeys.results(state.nextBlock), block);
    charges.recorded(state.nextBlock++, open);
    bytesRecorded += block.bytes();
    recentBytes += block.bytes();
    while (recentBytes > MAX_RECENT_BYTES) {
      recentBytes -= recent.pollFirstEntry().getValue().bytes();
    }
    open.clear();
    openTasks = 0;
    openChars = 0;
  }
}
