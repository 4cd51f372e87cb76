package dev.allot.gateway.submit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.Reply;
import dev.allot.gateway.job.Homes;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.record.JobRecord;
import dev.allot.spec.WaitKind;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the jobs that one request's tasks name in {@code after}. A name means the job in the task's
 * own lane, with its siblings. If there is none, it means the jobs of that name in all lanes that
 * the sender's token can see, or else the job that has that id. Every {@link JobRef} here is a
 * name, with no id.
 */
final class AfterResolver {
  private static final int MOST_LOOKUPS = 1_000_000;
  private static final Pattern ID = Pattern.compile("(?:id:)?([1-9]\\d{0,15})");

  private final Homes homes;
  private final LaneTree lanes;
  private final String visible;
  private final int shardCount;

  /** The request's own jobs, with the siblings that it gives them. */
  private final Map<JobRef, List<JobRef>> sent;

  private final Set<JobRef> asked = new HashSet<>();
  private final Map<JobRef, JobRecord> records = new HashMap<>();
  private final Map<Long, JobRef> byId = new HashMap<>();
  private final Set<Long> keptIds = new TreeSet<>();
  private final Map<Given, List<JobRef>> keptMeanings = new HashMap<>();
  private final Map<JobRef, List<JobRef>> meanings = new HashMap<>();

  /** All the lanes of a job give its name one meaning, which is worked out once. */
  private final Map<List<JobRef>, List<JobRef>> families = new HashMap<>();

  private final Map<List<JobRef>, List<JobRef>> expiredLanes = new HashMap<>();

  /**
   * A name as a task gives it, in that task's lane.
   *
   * @param ids what it meant to the task that this one repeats, and so means still
   */
  record Given(JobRef name, @Nullable List<Long> ids) {}

  AfterResolver(
      Homes homes, LaneTree lanes, int shardCount, String visible, Map<JobRef, List<JobRef>> sent) {
    this.homes = homes;
    this.lanes = lanes;
    this.visible = visible;
    this.shardCount = shardCount;
    this.sent = sent;
  }

  /** Fails only if the pool cannot tell now, or there is too much to look up. */
  void resolve(Set<Given> given, Runnable then, Consumer<ApiError> onError) {
    Set<JobRef> names = new LinkedHashSet<>();
    for (Given one : given) {
      if (one.ids() == null) {
        names.add(one.name());
      } else {
        keptIds.addAll(one.ids());
      }
    }
    learnAll(
        names,
        () ->
            given.stream()
                .map(this::meaningOf)
                .distinct()
                .flatMap(List::stream)
                .distinct()
                .filter(records::containsKey)
                .flatMap(job -> recordOf(job).newSiblings().stream())
                .filter(
                    sibling ->
                        asked.contains(sibling) && sibling.livesIn(lanes) && !exists(sibling))
                .findFirst()
                .ifPresentOrElse(sibling -> onError.accept(unopened(sibling)), then),
        onError);
  }

  /**
   * Seals the jobs that these names mean, and reads them anew, so that one which is found to have
   * ended can gain no task. The request's own jobs are sealed as they are opened.
   */
  void seal(Set<Given> given, Runnable then, Consumer<ApiError> onError) {
    // A request that names a missing or doubtful job is invalid, and must leave the others as they
    // are.
    boolean valid =
        given.stream().noneMatch(one -> meaningOf(one).isEmpty() || rivalOf(one) != null);
    List<JobRef> unsealed =
        given.stream()
            .map(this::meaningOf)
            .distinct()
            .flatMap(List::stream)
            .distinct()
            .filter(job -> valid && !sent.containsKey(job) && !recordOf(job).isSealed())
            .map(job -> recordOf(job).ref)
            .toList();
    homes.seal(
        lanes,
        unsealed,
        Reply.of(
            anew -> {
              records.putAll(anew);
              then.run();
            },
            onError));
  }

  private ApiError unopened(JobRef sibling) {
    return new ApiError(
        ApiError.Code.UNAVAILABLE,
        "after: job %s has yet to be opened in one of its lanes; if its sender has stopped, send that job again or close it"
            .formatted(sibling.job()));
  }

  private void learnAll(Set<JobRef> names, Runnable then, Consumer<ApiError> onError) {
    learn(
        names,
        () -> {
          List<String> foreign =
              names.stream().filter(name -> !exists(name)).map(JobRef::job).distinct().toList();
          List<Lane> leaves = foreign.isEmpty() ? List.of() : lanes.leavesWithin(visible);
          if ((long) foreign.size() * leaves.size() > MOST_LOOKUPS) {
            onError.accept(
                new ApiError(
                    ApiError.Code.INVALID,
                    "tasks: after names %d jobs that are not in their tasks' lanes; send at most %d"
                        .formatted(foreign.size(), MOST_LOOKUPS / leaves.size())));
            return;
          }
          learn(
              foreign.stream().flatMap(job -> inAll(leaves, job)).toList(),
              () -> learnIds(names, then, onError),
              onError);
        },
        onError);
  }

  private void learnIds(Set<JobRef> names, Runnable then, Consumer<ApiError> onError) {
    Set<Long> ids = new TreeSet<>(keptIds);
    names.stream().filter(name -> idOf(name) != null).forEach(name -> ids.add(idOf(name)));
    homes.findIds(
        shardCount,
        ids,
        Reply.of(
            found -> {
              found.forEach(
                  (name, record) -> {
                    if (record.ref.livesIn(lanes)
                        && Lane.within(lanes.get(record.ref.lane()).path(), visible)) {
                      byId.put(record.id, name);
                      records.put(name, record);
                    }
                  });
              learn(byId.values().stream().flatMap(this::neighboursOf).toList(), then, onError);
            },
            onError));
  }

  private static @Nullable Long idOf(JobRef name) {
    Matcher id = ID.matcher(name.job());
    return id.matches() ? Long.valueOf(id.group(1)) : null;
  }

  private static Stream<JobRef> inAll(List<Lane> leaves, String job) {
    return leaves.stream().map(lane -> JobRef.named(lane, job));
  }

  /** Reads these jobs, their siblings and their reruns. */
  private void learn(Collection<JobRef> names, Runnable then, Consumer<ApiError> onError) {
    List<JobRef> unknown = names.stream().filter(asked::add).toList();
    if (unknown.isEmpty()) {
      then.run();
      return;
    }
    homes.find(
        lanes,
        unknown,
        Reply.of(
            found -> {
              records.putAll(found);
              // A rerun's kin is known only once its origin is.
              List<JobRef> reruns = found.keySet().stream().map(JobRef::nameOfRerun).toList();
              learn(
                  Stream.concat(unknown.stream(), reruns.stream())
                      .flatMap(this::neighboursOf)
                      .toList(),
                  then,
                  onError);
            },
            onError));
  }

  private Stream<JobRef> neighboursOf(JobRef job) {
    return Streams.concat(
        kinOf(job).stream(), Stream.ofNullable(rerunOf(job)), Stream.ofNullable(originOf(job)));
  }

  /** Reruns that were made lane by lane are one job, if the jobs that they repeat are. */
  private List<JobRef> kinOf(JobRef job) {
    return Stream.concat(
            siblingsOf(job).stream(),
            Optional.ofNullable(originOf(job)).stream()
                .flatMap(origin -> siblingsOf(origin).stream())
                .map(JobRef::nameOfRerun))
        .distinct()
        .toList();
  }

  private @Nullable JobRef originOf(JobRef job) {
    return records.containsKey(job) && recordOf(job).isOwnRerun()
        ? requireNonNull(recordOf(job).origin()).name()
        : null;
  }

  boolean exists(JobRef name) {
    return sent.containsKey(name) || records.containsKey(name);
  }

  List<JobRef> siblingsOf(JobRef name) {
    JobRecord record = records.get(name);
    return Stream.concat(
            sent.getOrDefault(name, List.of()).stream(),
            record == null ? Stream.empty() : record.siblings().stream())
        .distinct()
        .toList();
  }

  private @Nullable JobRef rerunOf(JobRef name) {
    JobRef rerun = records.containsKey(name) ? recordOf(name).ownRerun() : null;
    return rerun == null ? null : rerun.name();
  }

  /** The job, its rerun, that one's rerun, and so on. */
  List<JobRef> withReruns(JobRef name) {
    return Stream.iterate(
            name, job -> job != null && (job.equals(name) || isRerun(job)), this::rerunOf)
        .toList();
  }

  boolean isRerun(JobRef name) {
    return records.containsKey(name) && recordOf(name).origin() != null;
  }

  /** The jobs that a name means, given in the task's own lane. Empty if there is no such job. */
  List<JobRef> meaningOf(Given given) {
    if (meansAnId(given)) {
      return List.of(requireNonNull(byId.get(idOf(given.name()))));
    }
    List<Long> ids = given.ids();
    return ids == null
        ? named(given.name())
        : keptMeanings.computeIfAbsent(
            given,
            _ ->
                withSiblings(
                    ids.stream()
                        .flatMap(id -> Stream.ofNullable(byId.get(id)))
                        .filter(job -> job.job().equals(given.name().job()))
                        .toList()));
  }

  /** The job that has this text as its id, if other jobs have it as their name. */
  @Nullable JobRef rivalOf(Given given) {
    Long id = given.ids() == null ? idOf(given.name()) : null;
    JobRef rival = id == null ? null : byId.get(id);
    return rival == null || named(given.name()).isEmpty() || named(given.name()).contains(rival)
        ? null
        : rival;
  }

  boolean meansAnId(Given given) {
    Long id = idOf(given.name());
    return id != null
        && byId.containsKey(id)
        && (given.ids() == null ? named(given.name()).isEmpty() : given.ids().equals(List.of(id)));
  }

  /** The other lanes of these jobs, in which they have expired. */
  List<JobRef> expiredLanesOf(List<JobRef> jobs) {
    return expiredLanes.computeIfAbsent(
        jobs,
        _ ->
            jobs.stream()
                .flatMap(job -> siblingsOf(job).stream())
                .distinct()
                .filter(job -> job.livesIn(lanes) && !exists(job))
                .toList());
  }

  /** Whether the job is only declared so far, and goes if its sender has nothing for it. */
  boolean isEmpty(JobRef name) {
    return records.containsKey(name) && recordOf(name).total().tasks() == 0;
  }

  private List<JobRef> named(JobRef name) {
    return meanings.computeIfAbsent(
        name,
        _ -> {
          Stream<JobRef> roots =
              exists(name)
                  ? Stream.concat(Stream.of(name), siblingsOf(name).stream())
                  : inAll(lanes.leavesWithin(visible), name.job());
          return families.computeIfAbsent(roots.sorted(JobRef.ORDER).toList(), this::withSiblings);
        });
  }

  private List<JobRef> withSiblings(List<JobRef> roots) {
    return Streams.stream(Traverser.forGraph(this::kinOf).breadthFirst(roots))
        .filter(this::exists)
        .toList();
  }

  /**
   * Whether a task need not wait for the job, which has done its part and gets nothing more now.
   */
  boolean isDone(JobRef name, WaitKind kind) {
    return !sent.containsKey(name)
        && switch (kind) {
          case SUCCESS ->
              recordOf(name).state() == Job.State.SUCCEEDED && !recordOf(name).skipped();
          case END -> recordOf(name).over();
          case FAILURE, EACH, INPUT, TURN -> false;
        };
  }

  /** Of a job that exists, and that the request does not send. */
  JobRecord recordOf(JobRef name) {
    return requireNonNull(records.get(name));
  }
}
