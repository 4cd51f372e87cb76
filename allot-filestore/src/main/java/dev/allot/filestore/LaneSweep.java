package dev.allot.filestore;

import static dev.allot.filestore.ObjectKeys.isFinished;
import static dev.allot.filestore.ObjectKeys.nameOf;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.common.hash.BloomFilter;
import dev.allot.api.JobInput;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.files.Collected;
import dev.allot.files.Parallel;
import dev.allot.lane.FileLane;
import dev.allot.spec.ProcessSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Deletes those of a lane's objects that are old and that nothing needs. A set is needed while a
 * task or a result names it, and a piece while a set that is young or needed has it.
 */
final class LaneSweep {
  static final long LONGEST_GRACE_MS = Duration.ofDays(1).toMillis();

  /** Each upload reads the list of the doomed, and may have to wait for their end. */
  private static final int DOOMED_AT_ONCE = 5_000;

  private static final int INPUTS_PER_PIN = 50_000;

  /** An object may be dated this long before a listing shows it. */
  private static final long LONGEST_WRITE_MS = Duration.ofHours(1).toMillis();

  static final Set<Task.State> UNFINISHED = Set.of(Task.State.WAITING, Task.State.RUNNING);

  private final ObjectStore store;
  private final PoolFacts pool;
  private final FileLane lane;
  private final ObjectKeys keys;
  private final long storeTimeMs;
  private final long youngFromMs;
  private final LaneCensus census;
  private final NeededObjects needed;

  /** The starts that the keys of one task have in common, for the tasks that have any. */
  private final BloomFilter<CharSequence> outputs;

  private final Set<JobInput> awaitedJobs = new HashSet<>();
  private final Set<String> inDoubt = ConcurrentHashMap.newKeySet();

  /** A set, or else a job by its name and id. */
  private final Set<Collected> inputs = new LinkedHashSet<>();

  private final Set<String> pinsKept = ConcurrentHashMap.newKeySet();
  private SweepExit exit = new SweepExit();

  LaneSweep(ObjectStore store, PoolFacts pool, FileLane lane, long storeTimeMs, LaneCensus census) {
    this.store = store;
    this.pool = pool;
    this.lane = lane;
    this.storeTimeMs = storeTimeMs;
    this.census = census;
    keys = new ObjectKeys(lane.identity());
    youngFromMs = storeTimeMs - graceMs(lane.retentionMs());
    needed = new NeededObjects(store, keys, census.objects);
    outputs = NeededObjects.filterFor(census.objects);
  }

  /** For this long after it was written an object is young, and stays though nothing names it. */
  static long graceMs(long retentionMs) {
    return Math.min(retentionMs, LONGEST_GRACE_MS);
  }

  void run(Pinner pinner) throws IOException {
    TaskQuery all = TaskQuery.ALL.inLane(lane.path());
    pool.forEachTask(all.inStates(UNFINISHED), this::noteUnfinished);
    pinInputs();
    boolean allPinned = true;
    for (JobInput job : awaitedJobs) {
      allPinned &= pinner.pin(lane, job, true, this::keepPin);
    }
    if (census.oldestAtMs >= youngFromMs) {
      return;
    }
    if (!allPinned) {
      throw new IOException("a task waits for a job whose list of files is not all in the store");
    }
    store.forEach(keys.outputs(), object -> outputs.put(taskOf(object.key())));
    Set<JobInput> pinned = Set.copyOf(awaitedJobs);
    pool.forEachTask(all, this::note);
    pool.forEachExpired(lane, null, this::note);
    // A rerun may have taken over a set from a result that expired during that pass.
    pool.forEachTask(all.inStates(UNFINISHED), this::note);
    for (JobInput job : Sets.difference(awaitedJobs, pinned)) {
      pinner.pin(lane, job, true, _ -> {});
    }
    store.forEach(keys.pins(""), this::noteLatelyAwaited);
    for (Pin pin : pinner.heldOf(lane)) {
      markSetsOf(pin);
    }
    // Tasks are listed by path, and a removed lane loses its path to a new one for good.
    if (!pool.latestLane(lane.identity()).path().equals(lane.path())) {
      throw new IOException("its name has passed to another lane");
    }
    store.forEach(keys.outputs(), this::markOutput);
    mark(youngFromMs);
    BackupLeases.requireNone(store, storeTimeMs);
    deleteOthers();
  }

  /** A list that is left behind keeps senders from its files for long. */
  LaneSweep endingBy(SweepExit orderly) {
    exit = orderly;
    return this;
  }

  private void deleteOthers() throws IOException {
    var oldBackups = new OldBackupHold(store, pool.latestBackups(), census, storeTimeMs);
    List<String> doomed = new ArrayList<>();
    store.forEach(
        keys.all(),
        object -> {
          if (object.key().startsWith(keys.backups())) {
            return;
          }
          if (!isYoung(object) && !isNeeded(object.key()) && !oldBackups.spares(object)) {
            doomed.add(object.key());
          }
          if (doomed.size() + inDoubt.size() >= DOOMED_AT_ONCE) {
            delete(doomed);
          }
        });
    delete(doomed);
    oldBackups.finish();
  }

  private void keepPin(String key) {
    pinsKept.add(key);
    needed.add(key);
  }

  private void noteUnfinished(Task task) {
    Pinner.jobsOf(task)
        .filter(awaitedJobs::add)
        .forEach(job -> inputs.add(new Collected(job.job(), job.jobId(), null)));
    for (String set : requireNonNullElse(task.send(), List.<String>of())) {
      inputs.add(new Collected("", null, set));
    }
    if (inputs.size() >= INPUTS_PER_PIN) {
      pinInputs();
    }
  }

  /**
   * A backup that is taken now, and holds no files, has these tasks yet to run. A young pin keeps
   * its sets, so their inputs outlast them for as long.
   */
  private void pinInputs() {
    List<Collected> sets = List.copyOf(inputs);
    inputs.clear();
    try {
      if (!sets.isEmpty()) {
        new Pin(0, 0, 0, false, sets).write(store, keys.pins(""));
      }
    } catch (IOException | RuntimeException _) {
      // A store that is full must still be swept.
    }
  }

  private void noteLatelyAwaited(ObjectStore.Listed pinOfInputs) throws IOException {
    if (isYoung(pinOfInputs) && isFinished(pinOfInputs.key())) {
      Pin.read(store, pinOfInputs.key()).tasks().stream()
          .filter(input -> input.set() == null)
          .forEach(job -> awaitedJobs.add(new JobInput(job.task(), null, null, job.item())));
    }
  }

  private void note(Task task) throws IOException {
    Pinner.jobsOf(task).forEach(awaitedJobs::add);
    String own = keys.outputs(task.id(), task.acceptedAtMs());
    if (outputs.mightContain(own)) {
      needed.add(own);
    }
    TaskRequest toRerun = task.request();
    List<String> sent = toRerun == null ? task.send() : ProcessSpec.of(toRerun).sets();
    for (String digest : requireNonNullElse(sent, List.<String>of())) {
      needed.addSet(digest);
    }
    String digest = task.result() == null ? null : task.result().files();
    if (digest != null) {
      needed.addSet(digest);
    }
  }

  private static String taskOf(String outputKey) {
    return outputKey.substring(0, outputKey.indexOf('_') + 1);
  }

  private void markOutput(ObjectStore.Listed object) throws IOException {
    String key = object.key();
    if (key.startsWith(taskOf(key) + ObjectKeys.COLLECTED) && isNeeded(key)) {
      needed.addSet(key.substring(key.lastIndexOf('.') + 1));
    }
  }

  /** Marks what pins keep, and what the sets keep that were written from that time on. */
  private void mark(long setsFromMs) throws IOException {
    var awaited = Multimaps.index(awaitedJobs, job -> keys.pins(job.job()));
    store.forEach(
        keys.pins(),
        object -> {
          String key = object.key();
          List<JobInput> jobs =
              awaited.get(key.substring(0, key.indexOf('/', keys.pins().length()) + 1));
          if ((isYoung(object) || !jobs.isEmpty()) && isFinished(key) && !pinsKept.contains(key)) {
            Pin pin = Pin.read(store, key);
            if (isYoung(object)
                || jobs.stream().anyMatch(job -> job.jobId() == null || job.jobId() == pin.id())) {
              keepPin(key);
              markSetsOf(pin);
            }
          }
        });
    needed.readSets();
    store.forEach(
        keys.sets(),
        object -> {
          exit.check();
          needed.requireRead(object.key());
          if (object.writtenAtMs() >= setsFromMs && isFinished(object.key())) {
            needed.addListedSet(nameOf(object.key()));
          }
        });
    needed.readSets();
  }

  private void markSetsOf(Pin pin) throws IOException {
    for (Collected task : pin.tasks()) {
      note(task);
    }
  }

  private void note(Collected task) throws IOException {
    if (task.set() != null) {
      needed.addSet(task.set());
    }
  }

  /**
   * Empties the list. See {@link LaneDepot#protect} for the order. A key whose deletion may be
   * carried out again stays doomed, as do all if this throws.
   */
  private void delete(List<String> doomed) throws IOException {
    if (doomed.isEmpty()) {
      return;
    }
    if (inDoubt.size() > DOOMED_AT_ONCE / 2 || (inDoubt.isEmpty() && store.has(keys.doomed()))) {
      throw new IOException("earlier deletions may still be on their way");
    }
    exit.holdOffFor(doomed, this::deleteListed);
  }

  private void deleteListed(List<String> doomed) throws IOException {
    var list = new DoomedList(store, keys, Sets.union(Set.copyOf(doomed), inDoubt));
    try {
      mark(Math.max(youngFromMs, storeTimeMs - LONGEST_WRITE_MS));
    } catch (IOException | RuntimeException e) {
      withdraw(list);
      throw e;
    }
    doomed.removeIf(this::isNeeded);
    Parallel.forEach(
        doomed,
        key -> {
          if (!exit.isWanted()) {
            list.requireStanding();
            if (!store.delete(key)) {
              inDoubt.add(key);
            }
          }
        });
    doomed.clear();
    withdraw(list);
  }

  private void withdraw(DoomedList list) throws IOException {
    if (!inDoubt.isEmpty()) {
      list.requireStanding();
      var _ = new DoomedList(store, keys, inDoubt);
    } else if (!list.remove()) {
      throw new IOException("the store did not answer a deletion");
    }
  }

  private boolean isNeeded(String key) {
    return key.equals(keys.usage())
        || key.equals(keys.doomed())
        || needed.mayHave(key.startsWith(keys.outputs()) ? taskOf(key) : key);
  }

  private boolean isYoung(ObjectStore.Listed object) {
    return object.writtenAtMs() >= youngFromMs;
  }
}
