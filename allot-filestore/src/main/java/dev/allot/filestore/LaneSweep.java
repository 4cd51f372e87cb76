package dev.allot.filestore;

import com.google.common.collect.Lists;
import dev.allot.api.FileRules;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.files.FileSets;
import dev.allot.files.Parallel;
import dev.allot.lane.FileLane;
import dev.allot.spec.ProcessSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Deletes those of a lane's objects that are old and that nothing needs. A set is needed while a
 * task or a result names it, and a piece while a set that is young or needed has it.
 */
final class LaneSweep {
  static final long LONGEST_GRACE_MS = Duration.ofDays(1).toMillis();

  /** Each upload reads the list of the doomed, and may have to wait for their end. */
  private static final int DOOMED_AT_ONCE = 5_000;

  private static final Set<Task.State> UNFINISHED = Set.of(Task.State.WAITING, Task.State.RUNNING);

  private final ObjectStore store;
  private final PoolFacts pool;
  private final FileLane lane;
  private final ObjectKeys keys;
  private final long youngFromMs;
  private final Set<String> needed = ConcurrentHashMap.newKeySet();

  /** By the start that the keys of one task have in common. */
  private final Map<String, List<String>> outputs = new HashMap<>();

  private final Set<String> read = new HashSet<>();
  private final Set<String> awaitedJobs = new TreeSet<>();

  LaneSweep(ObjectStore store, PoolFacts pool, FileLane lane, long storeTimeMs) {
    this.store = store;
    this.pool = pool;
    this.lane = lane;
    keys = new ObjectKeys(lane.identity());
    youngFromMs = storeTimeMs - graceMs(lane.retentionMs());
  }

  /** For this long after it was written an object is young, and stays though nothing names it. */
  static long graceMs(long retentionMs) {
    return Math.min(retentionMs, LONGEST_GRACE_MS);
  }

  void run(List<ObjectStore.Listed> objects, JobOutputs jobs) throws IOException {
    for (ObjectStore.Listed object : objects) {
      int end = object.key().indexOf('_');
      if (end >= 0) {
        outputs
            .computeIfAbsent(object.key().substring(0, end + 1), _ -> new ArrayList<>())
            .add(object.key());
      }
    }
    TaskQuery all = TaskQuery.ALL.inLane(lane.path());
    pool.forEachTask(all.inStates(UNFINISHED), this::note);
    for (String job : awaitedJobs) {
      var _ = jobs.pin(lane, job);
    }
    if (objects.stream().allMatch(this::isYoung)) {
      return;
    }
    pool.forEachTask(all, this::note);
    // A rerun may have taken over a set from a result that expired during that pass.
    pool.forEachTask(all.inStates(UNFINISHED), this::note);
    mark(objects);
    for (List<String> some :
        Lists.partition(unneeded(objects.stream().map(ObjectStore.Listed::key)), DOOMED_AT_ONCE)) {
      delete(some);
    }
  }

  private void note(Task task) {
    String own = keys.outputs(task.id(), task.acceptedAtMs());
    for (String key : outputs.getOrDefault(own, List.of())) {
      needed.add(key);
      if (key.startsWith(own + ObjectKeys.COLLECTED)) {
        needed.add(keys.set(key.substring(key.lastIndexOf('.') + 1)));
      }
    }
    TaskRequest toRerun = task.request();
    List<String> sent = toRerun == null ? task.send() : ProcessSpec.of(toRerun).sets();
    if (sent != null) {
      sent.forEach(digest -> needed.add(keys.set(digest)));
    }
    if (task.inputFrom() != null) {
      task.inputFrom().forEach(input -> awaitedJobs.add(input.job()));
    }
    String digest = task.result() == null ? null : task.result().files();
    if (digest != null) {
      needed.add(keys.set(digest));
    }
  }

  private void mark(List<ObjectStore.Listed> objects) throws IOException {
    Set<String> pins = awaitedJobs.stream().map(keys::pins).collect(Collectors.toSet());
    for (ObjectStore.Listed object : objects) {
      if (isYoung(object)
          || pins.contains(object.key().substring(0, object.key().lastIndexOf('/') + 1))) {
        needed.add(object.key());
      }
    }
    readNeeded(
        keys.pins(),
        json ->
            JobOutputs.read(json).tasks().stream()
                .flatMap(task -> Stream.ofNullable(task.set()))
                .forEach(set -> needed.add(keys.set(set))));
    readNeeded(
        keys.sets(),
        json ->
            FileSets.read(json).pieces().keySet().forEach(piece -> needed.add(keys.piece(piece))));
  }

  private void readNeeded(String prefix, Parallel.Step<byte[]> action) throws IOException {
    Parallel.forEach(
        needed.stream().filter(key -> key.startsWith(prefix) && read.add(key)).toList(),
        key -> {
          byte[] json = store.get(key);
          // Any other name is a draft, which a killed peer may have left.
          if (json != null && FileRules.isDigest(key.substring(key.lastIndexOf('/') + 1))) {
            if (!key.endsWith(FileSets.digest(json))) {
              throw new IOException(key + " is damaged, so it is not known which files it keeps");
            }
            action.take(json);
          }
        });
  }

  /** See {@link LaneDepot#protect} for the order. */
  private void delete(List<String> doomed) throws IOException {
    var list = new DoomedList(store, keys, doomed);
    mark(store.list(keys.pins()));
    mark(store.list(keys.sets()));
    Parallel.forEach(
        unneeded(doomed.stream()),
        key -> {
          list.requireStanding();
          store.delete(key);
        });
    list.remove();
  }

  private List<String> unneeded(Stream<String> candidates) {
    return candidates.filter(key -> !needed.contains(key)).toList();
  }

  private boolean isYoung(ObjectStore.Listed object) {
    return object.writtenAtMs() >= youngFromMs;
  }
}
