package dev.allot.filestore;

import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.JobInput;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.env.Runner;
import dev.allot.exec.config.FileSupply;
import dev.allot.files.Collected;
import dev.allot.files.JobChain;
import dev.allot.lane.FileLane;
import dev.allot.task.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a job's successful tasks have collected. The shards say so while the job has a
 * follower, and its record says whether a list is whole. A {@link Pin} says it for results that
 * expired before level 7 or before the follower came, and for the rerun of a follower that has
 * ended.
 */
final class JobOutputs {
  /** One request may bring a job and its follower, and store them in either order. */
  private static final long SAME_REQUEST_MS = 5_000;

  static final long MOST_TASKS = 1_250_000;

  private static final long QUICKLY_LISTED = 10_000;
  private static final Set<Task.State> UNSUCCESSFUL =
      Set.copyOf(
          EnumSet.complementOf(
              EnumSet.of(Task.State.WAITING, Task.State.RUNNING, Task.State.SUCCEEDED)));

  /** Some of a job's results are gone. Their pin may yet be on its way, after an outage. */
  static final class Expired extends IOException {
    private static final long serialVersionUID = 1;

    Expired(String message) {
      super(message);
    }

    Expired(FileLane lane, String job) {
      super(
          "lane %s has no job %s, or some of its results have expired, and their files with them"
              .formatted(lane.path(), job));
    }
  }

  private final ObjectStore store;
  private final PoolFacts pool;

  /** So that a job's followers on this peer list it once. */
  private final Cache<List<?>, Pin> listed =
      CacheBuilder.newBuilder()
          .softValues()
          .maximumSize(1_000)
          .expireAfterAccess(Duration.ofMinutes(10))
          .build();

  JobOutputs(ObjectStore store, PoolFacts pool) {
    this.store = store;
    this.pool = pool;
  }

  /** What matters of the task that takes the files. */
  record Taker(long acceptedAtMs, List<String> after) {}

  List<Collected> find(FileLane lane, JobInput input, Runner.Launch taker) throws IOException {
    return find(lane, input, new Taker(taker.acceptedAtMs(), taker.after()));
  }

  /** It throws rather than leave any out. */
  List<Collected> find(FileLane lane, JobInput input, Taker taker) throws IOException {
    JobChain chain = chain(lane, input);
    List<Pin> earlier = List.of();
    if (chain == null || !mayBeMeant(Pin.of(chain, List.of()), input, taker)) {
      // Without these, a job that seems later was open, and got its first task late.
      earlier =
          pinsWithoutRecord(lane, input, taker).stream()
              .filter(pin -> mayBeMeant(pin, input, taker))
              .toList();
    }
    if (!earlier.isEmpty()) {
      long id = Collections.max(earlier, Comparator.comparingLong(Pin::acceptedAtMs)).id();
      Pin known = Pin.sum(earlier.stream().filter(pin -> pin.id() == id).toList());
      return choose(lane, input, known, known.ended());
    }
    if (chain == null || mayHaveBeenReplaced(lane, chain, input, taker)) {
      throw new Expired(lane, input.job());
    }
    if (input.item() == null) {
      requireEnded(chain, input, taker);
    } else {
      List<Collected> byKey = list(chain.first(), chain.first().job() + ":" + input.item());
      if (byKey.stream().anyMatch(task -> input.item().equals(task.item()))) {
        return byKey;
      }
    }
    Pin live = live(lane, chain);
    if (live.tasks().size() > live.succeeded() && input.item() == null) {
      throw notYet(input);
    }
    Pin known =
        live.tasks().size() >= live.succeeded()
            ? live
            : live.with(Pin.sum(withPins(lane.identity(), input, live, _ -> {})).tasks());
    if (!chain.ended()
        && known.tasks().stream().noneMatch(task -> Objects.equals(task.item(), input.item()))) {
      // The item may run again, after a restore.
      throw new FileSupply.NotYet(Outcome.Cause.TOO_EARLY.reason + input.job());
    }
    return choose(lane, input, known, true);
  }

  /** With no record to count them against, a damaged pin might be missed by nobody. */
  private List<Pin> pinsWithoutRecord(FileLane lane, JobInput input, Taker taker)
      throws IOException {
    String folder = folderOf(lane.identity(), input);
    Consumer<String> fail =
        _ -> {
          throw ApiException.invalid(
              "the file store has damaged its list of the files of job " + input.job());
        };
    List<Pin> pins = new ArrayList<>(Pin.readAll(store, folder, fail));
    if (!taker.after().contains(input.job())) {
      Pin.readAll(store, folder + ObjectKeys.ENDED, fail).stream()
          .filter(pin -> !taker.after().contains(Long.toString(pin.id())))
          .forEach(pins::add);
    }
    return pins;
  }

  /** A task that was accepted before level 6 knows its job only by name. */
  private static boolean mayBeMeant(Pin job, JobInput input, Taker taker) {
    return input.jobId() != null
        ? input.jobId() == job.id()
        : job.acceptedAtMs() <= taker.acceptedAtMs() + SAME_REQUEST_MS;
  }

  /** A job that was pinned for its taker is told by that pin. Any other lasts half a retention. */
  private static boolean mayHaveBeenReplaced(
      FileLane lane, JobChain chain, JobInput input, Taker taker) {
    long laterMs = requireNonNullElse(chain.first().acceptedAtMs(), 0L) - taker.acceptedAtMs();
    return input.jobId() == null && laterMs > Math.max(SAME_REQUEST_MS, lane.retentionMs() / 2);
  }

  /** The job may have been extended or restored since the task's wait was met. */
  private void requireEnded(JobChain chain, JobInput input, Taker taker) throws FileSupply.NotYet {
    if (!chain.ended()) {
      throw new FileSupply.NotYet(Outcome.Cause.TOO_EARLY.reason + input.job());
    }
    boolean needsSuccess =
        chain.jobs().stream()
            .flatMap(job -> Stream.of(job.job(), Long.toString(job.id())))
            .anyMatch(taker.after()::contains);
    Job.State state = chain.first().state();
    if (state == Job.State.UNKNOWN) {
      throw ApiException.invalid(
          "the pool cannot tell how all tasks of job " + input.job() + " ended");
    }
    if (needsSuccess && state != Job.State.SUCCEEDED) {
      throw ApiException.invalid(
          "job " + input.job() + " has failed since this task waited for it");
    }
  }

  private static ApiException notYet(JobInput input) {
    return new ApiException(
        ApiError.Code.UNAVAILABLE, "job " + input.job() + " has tasks to run again");
  }

  private static List<Collected> choose(
      FileLane lane, JobInput input, Pin known, boolean countIsFinal) throws Expired {
    Map<Object, Collected> byKey = new LinkedHashMap<>();
    for (Collected task : known.tasks()) {
      if (input.item() == null || input.item().equals(task.item())) {
        byKey.merge(
            task.keyHash() != null ? task.keyHash() : task.task(), task, Collected::orLater);
      }
    }
    List<Collected> found = List.copyOf(byKey.values());
    boolean whole = countIsFinal && known.tasks().size() == known.succeeded();
    if (!whole && (input.item() == null || found.isEmpty())) {
      throw new Expired(lane, input.job());
    }
    if (input.item() != null && found.isEmpty()) {
      throw ApiException.invalid(
          "no item " + input.item() + " of job " + input.job() + " has succeeded");
    }
    List<Long> items = found.stream().flatMap(task -> Stream.ofNullable(task.item())).toList();
    if (found.stream().anyMatch(task -> task.keyHash() == null)
        && Set.copyOf(items).size() < items.size()) {
      throw ApiException.invalid(
          "an item of job " + input.job() + " ran again after its result had expired");
    }
    return found;
  }

  /** Null if the pool does not know that job. */
  @Nullable JobChain chain(FileLane lane, JobInput input) {
    var lookup = new JobChain.Lookup(pool::job, name -> pool.jobs(lane.path(), name), lane.path());
    return JobChain.of(input.jobId(), input.job(), lookup);
  }

  /** What the shards say: results, and from level 7 the rows that expired ones have left. */
  Pin live(FileLane lane, JobChain chain) throws IOException {
    List<Job> counts = chain.jobs().stream().map(job -> job.expectedToFinishAt(null)).toList();
    return Loading.get(
        listed,
        List.of(counts, pool.revision()),
        () -> {
          long era = pool.era();
          List<Collected> tasks = new ArrayList<>();
          for (Job job : chain.jobs()) {
            Set<Collected> own = new LinkedHashSet<>(list(job, null));
            if (own.size() < job.succeeded()) {
              pool.forEachExpired(lane, job, own::add);
            }
            tasks.addAll(own);
          }
          Pin live = Pin.of(chain, tasks).seenIn(era);
          return era == 0 || live.listsAll() ? live : live.undoing(unsuccessful(chain));
        });
  }

  /** They may have succeeded, and been pinned, before the pool went back in time. */
  private List<String> unsuccessful(JobChain chain) throws IOException {
    List<String> ids = new ArrayList<>();
    for (Job job : chain.jobs()) {
      if (job.unsuccessful() > 0 && job.unsuccessful() <= MOST_TASKS) {
        pool.forEachTask(
            TaskQuery.ALL.inLane(job.lane()).ofJob(job.job()).inStates(UNSUCCESSFUL),
            task -> ids.add(task.id()));
      }
    }
    return ids;
  }

  /** See {@link PeerFiles#requireOutputs}. What is not pinned here is left to the sweeper. */
  boolean pinForTaker(FileLane lane, String job, boolean storeServes) throws IOException {
    var input = JobInput.of(job);
    JobChain chain = chain(lane, input);
    if (chain == null) {
      return false;
    }
    Pin counts = Pin.of(chain, List.of());
    boolean urgent = pool.dateMs() - counts.acceptedAtMs() >= lane.retentionMs() / 2;
    boolean due = urgent || (storeServes && chain.ended() && chain.succeeded() <= QUICKLY_LISTED);
    if (!due || (!storeServes && noneHasExpired(chain))) {
      return true;
    }
    if (!pin(lane, input.withJobId(counts.id()), chain, _ -> {})) {
      throw ApiException.invalid(String.valueOf(new Expired(lane, job).getMessage()));
    }
    return true;
  }

  /** The rows of expired results may be about to go, if the job had no follower until now. */
  private boolean noneHasExpired(JobChain chain) throws IOException {
    long listed = 0;
    for (Job job : chain.jobs()) {
      listed += list(job, null).size();
    }
    return listed >= chain.succeeded();
  }

  /** Stores what earlier pins lack of this. Returns false if it is too late for some results. */
  boolean pin(FileLane lane, JobInput input, JobChain chain, Consumer<String> damaged)
      throws IOException {
    Pin live = live(lane, chain);
    List<Pin> all = withPins(lane.identity(), input, live, damaged);
    List<Pin> stored = all.subList(0, all.size() - 1);
    Pin before =
        stored.isEmpty() || Pin.eraOfNewStart(all) > Pin.eraOfNewStart(stored)
            ? null
            : Pin.sum(stored);
    Set<String> known = new HashSet<>();
    if (before != null) {
      before.tasks().forEach(task -> known.add(task.task() + " " + task.set()));
    }
    List<Collected> news =
        live.tasks().stream()
            .filter(task -> !known.contains(task.task() + " " + task.set()))
            .toList();
    Set<String> unsuccessful = Set.copyOf(live.undoneOrNone());
    List<String> undone =
        before == null
            ? List.of()
            : before.tasks().stream().map(Collected::task).filter(unsuccessful::contains).toList();
    if (before == null
        || !undone.isEmpty()
        || live.eraOrFirst() > before.eraOrFirst()
        || !news.isEmpty()
        || live.succeeded() > before.succeeded()
        || (live.ended() && !before.ended())) {
      live.with(news).undoing(undone).write(store, folderOf(lane.identity(), input));
    }
    if (input.jobId() == null
        && chain.ended()
        && !live.ended()
        && chain.first().state() != Job.State.UNKNOWN) {
      // A task that knows no id does not keep the job's record, which would say this.
      new Pin(live.id(), live.acceptedAtMs(), live.succeeded(), true, List.of(), live.era(), null)
          .write(store, folderOf(lane.identity(), input) + ObjectKeys.ENDED);
    }
    return Pin.sum(all).tasks().size() >= live.succeeded();
  }

  private List<Pin> withPins(long lane, JobInput input, Pin live, Consumer<String> damaged)
      throws IOException {
    return Stream.concat(
            Pin.readAll(store, folderOf(lane, input), damaged).stream()
                .filter(pin -> pin.id() == live.id()),
            Stream.of(live))
        .toList();
  }

  private static String folderOf(long lane, JobInput input) {
    return new ObjectKeys(lane).pins(input.job());
  }

  private List<Collected> list(Job job, @Nullable String key) throws IOException {
    if (key == null && job.succeeded() > MOST_TASKS) {
      throw ApiException.invalid(
          "input_from: job %s has over %,d tasks; split it".formatted(job.job(), MOST_TASKS));
    }
    Set<Collected> found = new LinkedHashSet<>();
    pool.forEachTask(
        TaskQuery.ALL
            .inLane(job.lane())
            .ofJob(job.job())
            .inStates(Set.of(Task.State.SUCCEEDED))
            .withKey(key),
        task -> {
          if (Collected.isOf(task, job)) {
            found.add(Collected.of(task));
          }
        });
    return List.copyOf(found);
  }
}
