package dev.allot.filestore;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.JobInput;
import dev.allot.api.Json;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.files.Collected;
import dev.allot.files.FileSets;
import dev.allot.lane.FileLane;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a job's successful tasks have collected. Their results say so, but may expire while a
 * later task waits. So they are copied to the store in good time, as <em>pins</em>.
 */
final class JobOutputs {
  private static final ObjectMapper JSON = Json.builder().build();

  /** One request may bring a job and its follower, and store them in either order. */
  private static final long SAME_REQUEST_MS = 5_000;

  /**
   * A job with its reruns, as it was seen once.
   *
   * @param succeeded how many tasks had; the list is whole if it has as many
   */
  record Pin(long id, long acceptedAtMs, long succeeded, boolean ended, List<Collected> tasks) {
    boolean whole() {
      return tasks.size() >= succeeded;
    }

    Pin with(List<Collected> others) {
      return new Pin(id, acceptedAtMs, succeeded, ended, others);
    }

    /** With the counts of the later one. */
    Pin plus(Pin other) {
      boolean later = other.succeeded > succeeded || (other.succeeded == succeeded && other.ended);
      return (later ? other : this)
          .with(Stream.concat(tasks.stream(), other.tasks.stream()).distinct().toList());
    }
  }

  private final ObjectStore store;
  private final PoolFacts pool;

  /** By a job's counts, so that its followers on this peer list it once. */
  private final Cache<Pin, Pin> listed =
      CacheBuilder.newBuilder().softValues().expireAfterAccess(Duration.ofMinutes(10)).build();

  JobOutputs(ObjectStore store, PoolFacts pool) {
    this.store = store;
    this.pool = pool;
  }

  /** For a task that was accepted at that time. It throws rather than leave any out. */
  List<Collected> find(FileLane lane, JobInput input, long acceptedAtMs) throws IOException {
    List<Job> chain = chain(lane, input.job());
    // The name may since have passed to a later job.
    boolean live =
        !chain.isEmpty() && counts(chain).acceptedAtMs() <= acceptedAtMs + SAME_REQUEST_MS;
    if (live && input.item() != null) {
      List<Collected> byKey =
          list(succeededIn(lane, input.job()).withKey(input.job() + ":" + input.item()));
      if (!ofItem(byKey, input).isEmpty()) {
        return byKey;
      }
    }
    Pin known = live ? withTasks(lane, chain) : null;
    if (known == null || !known.whole()) {
      Stream<Pin> earlier =
          pins(lane, input.job()).stream()
              .filter(pin -> pin.acceptedAtMs() <= acceptedAtMs + SAME_REQUEST_MS);
      known = latest(Stream.concat(Stream.ofNullable(known), earlier).toList());
    }
    List<Collected> found = known == null ? List.of() : ofItem(known.tasks(), input);
    boolean all = known != null && known.whole() && (live || known.ended());
    if (input.item() == null ? !all : found.isEmpty()) {
      throw all
          ? ApiException.invalid(
              "no item " + input.item() + " of job " + input.job() + " has succeeded")
          : expired(lane, input.job());
    }
    return found;
  }

  /**
   * Pins what the job has collected, if some of its results are past half their time.
   *
   * @return false if it is too late for some
   */
  boolean pin(FileLane lane, String job) throws IOException {
    List<Job> chain = chain(lane, job);
    if (chain.isEmpty() || pool.dateMs() - counts(chain).acceptedAtMs() < lane.retentionMs() / 2) {
      return true;
    }
    Pin now = withTasks(lane, chain);
    Pin pinned = latest(pins(lane, job).stream().filter(pin -> pin.id() == now.id()).toList());
    Pin all = pinned == null ? now : pinned.plus(now);
    if (!all.equals(pinned)) {
      byte[] json =
          JSON.writeValueAsBytes(
              all.with(
                  all.tasks().stream().skip(pinned == null ? 0 : pinned.tasks().size()).toList()));
      store.put(new ObjectKeys(lane.identity()).pins(job) + FileSets.digest(json), json);
    }
    return all.whole();
  }

  boolean exists(FileLane lane, String job) {
    return !pool.jobs(lane.path(), job).isEmpty();
  }

  static ApiException expired(FileLane lane, String job) {
    return ApiException.invalid(
        "lane %s has no job %s, or some of its results have expired, and their files with them"
            .formatted(lane.path(), job));
  }

  private List<Pin> pins(FileLane lane, String job) throws IOException {
    List<Pin> pins = new ArrayList<>();
    for (ObjectStore.Listed object : store.list(new ObjectKeys(lane.identity()).pins(job))) {
      byte[] json = store.get(object.key());
      if (json != null) {
        pins.add(read(json));
      }
    }
    return pins;
  }

  static Pin read(byte[] json) throws IOException {
    return JSON.readValue(json, Pin.class);
  }

  /** All that these say of the latest job among them. */
  private static @Nullable Pin latest(List<Pin> pins) {
    return pins.stream()
        .max(Comparator.comparingLong(Pin::acceptedAtMs))
        .flatMap(last -> pins.stream().filter(pin -> pin.id() == last.id()).reduce(Pin::plus))
        .orElse(null);
  }

  private static List<Collected> ofItem(List<Collected> tasks, JobInput input) {
    return tasks.stream()
        .filter(task -> input.item() == null || input.item().equals(task.item()))
        .toList();
  }

  private List<Job> chain(FileLane lane, String job) {
    return Collected.withReruns(
        job,
        name ->
            pool.jobs(lane.path(), name).stream()
                .filter(found -> found.lane().equals(lane.path()))
                .findFirst());
  }

  private static Pin counts(List<Job> chain) {
    Job first = chain.getFirst();
    // A rerun can expire before the job that it mends.
    long forgotten = chain.getLast().rerun() == null ? 0 : chain.getLast().unsuccessful();
    return new Pin(
        first.id(),
        requireNonNullElse(first.acceptedAtMs(), 0L),
        chain.stream().mapToLong(Job::succeeded).sum() + forgotten,
        first.state().ended(),
        List.of());
  }

  private Pin withTasks(FileLane lane, List<Job> chain) throws IOException {
    Pin counts = counts(chain);
    return Loading.get(
        listed,
        counts,
        () -> {
          List<Collected> tasks = new ArrayList<>();
          for (Job job : chain) {
            tasks.addAll(list(succeededIn(lane, job.job())));
          }
          return counts.with(tasks);
        });
  }

  private static TaskQuery succeededIn(FileLane lane, String job) {
    return TaskQuery.ALL.inLane(lane.path()).ofJob(job).inStates(Set.of(Task.State.SUCCEEDED));
  }

  private List<Collected> list(TaskQuery query) throws IOException {
    Set<Collected> found = new LinkedHashSet<>();
    pool.forEachTask(query, task -> found.add(Collected.of(task)));
    return List.copyOf(found);
  }
}
