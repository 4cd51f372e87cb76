package dev.allot.slurm.common;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.ArrayIndexes;
import dev.allot.api.Job;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.client.AllotClient;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds jobs in the pool. Every answer is whole or an exception, as tools take a job that is
 * missing for one that has succeeded.
 */
public final class SlurmJobs {
  public static final int CALLS_AT_ONCE = 32;

  /** For more elements than this, listing their job takes fewer calls. */
  private static final int MOST_SOUGHT_BY_KEY = 8;

  private final AllotClient client;
  private final @Nullable String user;
  private boolean folds;
  private final Map<Map<String, String>, Map<String, String>> sharedTags =
      new ConcurrentHashMap<>();

  public SlurmJobs(AllotClient client) {
    this(client, List.of());
  }

  /** If only one user's jobs are wanted, the shards leave the others out of a listing. */
  public SlurmJobs(AllotClient client, List<String> users) {
    this.client = client;
    user = users.size() == 1 ? users.getFirst() : null;
  }

  /** From now on, one of an array's waiting elements may stand for others, which is far quicker. */
  public SlurmJobs folding(boolean on) {
    folds = on;
    return this;
  }

  /** Slurm's queue keeps a job for five minutes after its end. */
  public static long latelyMs() {
    return System.currentTimeMillis() - Duration.ofMinutes(5).toMillis();
  }

  /** Empty only if the pool is sure that there is no such job. */
  public Optional<Job> record(long id) {
    return ifFound(id, client::job);
  }

  /** Puts the element in the place of each number that is an element's own. */
  public List<SlurmJobId> resolve(List<SlurmJobId> ids) {
    return ids.stream().gather(Gatherers.mapConcurrent(CALLS_AT_ONCE, this::resolveOne)).toList();
  }

  public SlurmJobId resolveOne(SlurmJobId id) {
    return id.indexes().isEmpty()
        ? ifFound(id.job(), client::jobWithSpareId)
            .flatMap(job -> element(job, id.job()))
            .orElse(id)
        : id;
  }

  private Optional<SlurmJobId> element(Job job, long spareId) {
    TaskQuery query = TaskQuery.ALL.inLane(job.lane()).ofJob(job.job());
    return client.tasks(query, null, 1).tasks().stream()
        .findAny()
        .or(() -> client.allTasks(query).findAny())
        .flatMap(task -> ElementIds.of(shown(task, job.id())))
        .map(ids -> new SlurmJobId(job.id(), Set.of(ids.indexOf(job.id(), spareId))));
  }

  private static Optional<Job> ifFound(long id, LongFunction<Job> find) {
    try {
      return id == 0 ? Optional.empty() : Optional.of(find.apply(id));
    } catch (ApiException e) {
      if (e.error().code() == ApiError.Code.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Whether the job is known, and is no array. */
  public boolean isPlain(long id) {
    return record(id).filter(job -> job.total() == 1).isPresent()
        && withIds(List.of(new SlurmJobId(id, Set.of()))).stream().anyMatch(job -> !job.inArray());
  }

  public List<SlurmJob> withIds(List<SlurmJobId> ids) {
    return ids.stream().collect(Collectors.groupingBy(SlurmJobId::job)).values().stream()
        .gather(Gatherers.mapConcurrent(CALLS_AT_ONCE, this::ofOneJob))
        .flatMap(List::stream)
        .toList();
  }

  private List<SlurmJob> ofOneJob(List<SlurmJobId> ids) {
    Job job = record(ids.getFirst().job()).orElse(null);
    if (job == null) {
      return List.of();
    }
    if (job.state() == Job.State.UNKNOWN) {
      throw new SlurmError(
          "the pool cannot tell how job " + job.id() + " ended, as it has lost some of its tasks");
    }
    boolean whole = ids.stream().anyMatch(id -> id.indexes().isEmpty());
    Set<Long> indexes =
        ids.stream().flatMap(id -> id.indexes().stream()).collect(Collectors.toSet());
    TaskQuery query = TaskQuery.ALL.inLane(job.lane()).ofJob(job.job());
    if (!whole && indexes.size() <= MOST_SOUGHT_BY_KEY) {
      Stream<Task> keyed =
          indexes.stream()
              .flatMap(index -> client.allTasks(query.withKey(job.job() + ":" + index)));
      List<SlurmJob> found = latest(keyed.map(task -> shown(task, job.id())), _ -> true);
      if (found.size() == indexes.size()) {
        return found;
      }
    }
    return latest(
        list(query.folding(folds && whole), _ -> job.id()),
        each -> whole || (each.inArray() && indexes.containsAll(each.indexes())));
  }

  /**
   * Those that are unfinished, or have ended since that time. A task of no job has no id to show.
   */
  public List<SlurmJob> inStates(Set<SlurmState> states, long sinceMs, Predicate<SlurmJob> wanted) {
    if (states.isEmpty()) {
      return List.of();
    }
    TaskQuery query =
        TaskQuery.ALL.inStates(states.stream().map(SlurmState::inPool).collect(Collectors.toSet()));
    TaskQuery ofUser = user == null ? query : query.withTag(SlurmTag.USER.key(), user);
    return latest(
        list(ofUser.finishedSince(Math.max(0, sinceMs)).folding(folds), Task::jobId),
        wanted.and(each -> states.contains(each.state())));
  }

  private Stream<SlurmJob> list(TaskQuery asked, Function<Task, @Nullable Long> jobOf) {
    TaskQuery query =
        asked.briefly(asked.wants(Task.State.FAILED) || asked.wants(Task.State.CANCELLED));
    Stream<TaskPage> pages =
        query.folds()
            ? client.allPages(query)
            : client.allTasks(query).map(task -> new TaskPage(List.of(task), null, null));
    return pages.mapMulti(
        (page, jobs) -> {
          for (Task task : page.tasks()) {
            Long id = jobOf.apply(task);
            String items = page.folded() == null ? null : page.folded().get(task.id());
            if (id != null) {
              SlurmJob job = shown(task, id);
              jobs.accept(
                  items == null || !job.inArray()
                      ? job
                      : job.standingFor(ArrayIndexes.parse(items)));
            }
          }
        });
  }

  /** A task that ends during a listing comes twice. Those that it stood for may still wait. */
  private static List<SlurmJob> latest(Stream<SlurmJob> listed, Predicate<SlurmJob> wanted) {
    Map<String, SlurmJob> byTask = new LinkedHashMap<>();
    listed.forEach(
        each ->
            byTask.compute(
                each.task() + (each.indexes().size() > 1 ? "+" : ""),
                (_, _) -> wanted.test(each) ? each : null));
    return List.copyOf(byTask.values());
  }

  private SlurmJob shown(Task task, long job) {
    return SlurmJob.of(
        task,
        job,
        sharedTags.computeIfAbsent(requireNonNullElse(task.tags(), Map.of()), tags -> tags));
  }
}
