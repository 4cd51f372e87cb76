package dev.allot.gateway.rerun;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.common.graph.Traverser;
import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.Reply;
import dev.allot.api.RerunProgress;
import dev.allot.gateway.job.Homes;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.shard.job.Gates;
import dev.allot.shard.job.ItemWaits;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.record.JobRecord;
import dev.allot.shard.record.Successors;
import dev.allot.spec.WaitKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that depend on one, however remotely, with their reruns, as read at about one moment.
 */
final class Downstream {

  private final Homes homes;
  private final LaneTree lanes;
  private final String visible;
  private final OldFollowers old;
  private final Set<JobRef> asked = new HashSet<>();

  /** By name, in the order in which they were found. */
  private final Map<JobRef, JobRecord> records = new LinkedHashMap<>();

  private final ListMultimap<JobRef, Successors.Successor> successors = LinkedListMultimap.create();

  private final SetMultimap<JobRef, JobRef> links = HashMultimap.create();

  /** It leaves out the lanes that are not {@code visible}, and what lies behind their jobs. */
  Downstream(Homes homes, LaneTree lanes, String visible, OldFollowers old) {
    this.old = old;
    this.homes = homes;
    this.lanes = lanes;
    this.visible = visible;
  }

  void read(Collection<JobRef> names, Runnable then, Consumer<ApiError> onError) {
    List<JobRef> unread =
        names.stream()
            .filter(name -> isVisible(name) && !name.job().isEmpty() && asked.add(name))
            .toList();
    if (records.size() > Successors.MOST_READ) {
      onError.accept(
          new ApiError(
              ApiError.Code.CONFLICT,
              "followers: more than %d jobs follow it; rerun them one by one"
                  .formatted(Successors.MOST_READ)));
      return;
    }
    if (unread.isEmpty()) {
      then.run();
      return;
    }
    List<JobRef> next = new ArrayList<>();
    homes.read(
        lanes,
        unread,
        some -> new Request.ReadSuccessors(lanes.version(), some),
        Response.SuccessorsRead.class,
        Reply.of(
            answers -> {
              answers.forEach(
                  (some, answer) -> {
                    answer.jobs().forEach(node -> add(node, next));
                    int read = requireNonNullElse(answer.namesRead(), some.size());
                    some.subList(read, some.size()).forEach(asked::remove);
                    next.addAll(some.subList(read, some.size()));
                  });
              read(next, then, onError);
            },
            onError));
  }

  private void add(Successors.Node node, List<JobRef> next) {
    JobRecord record = new JobRecord(node.record());
    records.put(record.ref.name(), record);
    successors.putAll(record.ref, node.successors());
    successors.putAll(record.ref, old.of(record.ref));
    node.successors().forEach(one -> links.put(record.ref, one.job()));
    dependentsOf(record.ref).forEach(job -> next.add(job.name()));
    next.add(record.ref.nameOfRerun());
  }

  /** A job that its rerun mends succeeds only after that. */
  private List<JobRef> dependentsOf(JobRef job) {
    JobRecord record = recordOf(job);
    return Stream.concat(
            successors.get(job).stream().map(Successors.Successor::job),
            Stream.ofNullable(record == null ? null : record.origin()))
        .toList();
  }

  private @Nullable JobRecord recordOf(JobRef job) {
    JobRecord record = records.get(job.name());
    return record != null && record.ref.equals(job) ? record : null;
  }

  /** A follower that may have had tasks cancelled behind a job. */
  private record Strand(JobRecord job, Successors.Successor successor) {
    JobRef follower() {
      return successor.job();
    }

    boolean canGoOn() {
      return job.failure() == null;
    }
  }

  private Stream<Strand> strands() {
    return records.values().stream()
        .filter(job -> job.failure() == null || job.ownRerun() != null)
        .flatMap(
            job ->
                successors.get(job.ref).stream()
                    .filter(one -> one.cancelled() || one.kind() == WaitKind.EACH)
                    .map(one -> new Strand(job, one)));
  }

  /** No item can be sought in a rerun that has expired, so its follower would be rerun for ever. */
  private boolean hasAllReruns(JobRecord first) {
    JobRecord job = first;
    while (job != null && job.ownRerun() != null) {
      job = rerunOf(job);
    }
    return job != null;
  }

  private @Nullable JobRecord rerunOf(JobRecord job) {
    return job.ownRerun() == null ? null : recordOf(job.ownRerun());
  }

  /** Whether the follower was, or is being, cancelled as a whole or before the job's rerun came. */
  private boolean isSure(Strand strand) {
    return strand.successor().cancelled()
        || (strand.job().ownRerun() != null
            && !links.containsEntry(strand.job().ownRerun(), strand.follower()));
  }

  private boolean mayLackRerun(Strand strand) {
    JobRecord follower = recordOf(strand.follower());
    if (follower == null) {
      return false;
    }
    // Only an absent item can have stranded it, and that chance must not stop the others' reruns.
    if (!isSure(strand)
        && strand.job().ownRerun() == null
        && (follower.total().unfinished() > 0 || !follower.whole())) {
      return false;
    }
    JobRecord rerun = rerunOf(follower);
    return (follower.total().unsuccessful() > 0 && !follower.mended())
        || (rerun != null && !rerun.whole())
        || (follower.total().unfinished() > 0 && isSure(strand));
  }

  private Stream<Strand> open() {
    return strands()
        .filter(strand -> strand.canGoOn() && mayLackRerun(strand))
        .filter(strand -> strand.successor().cancelled() || hasAllReruns(strand.job()));
  }

  /** Which of a follower's cancelled tasks to rerun, by their reasons. */
  private Predicate<String> reasonsOf(Strand strand) {
    String itemFailed = ofJob(strand) + ItemWaits.FAILED;
    return isSure(strand)
        ? reason -> reason.startsWith(Gates.WAS_TO_FOLLOW)
        : reason -> reason.endsWith(itemFailed);
  }

  private String ofJob(Strand strand) {
    return " of " + strand.job().ref.describeTo(strand.follower().lane(), lanes);
  }

  /**
   * A follower to rerun, with the reasons of the tasks to take.
   *
   * @param absentFrom by the end of a task's reason, the job that may have gained its item since
   */
  record Due(JobRef job, Predicate<String> reasons, Map<String, JobRef> absentFrom) {}

  /**
   * Those to rerun now. One that is behind another of them must wait, or it would be cancelled
   * again.
   */
  List<Due> due(Set<JobRef> done) {
    Map<JobRef, Predicate<String>> reasons = new LinkedHashMap<>();
    Table<JobRef, String, JobRef> absentFrom = HashBasedTable.create();
    for (Strand strand : open().filter(one -> !done.contains(one.follower())).toList()) {
      reasons.merge(strand.follower(), reasonsOf(strand), Predicate::or);
      // A rerun of this call is not asked again, or another job's task under the key would loop it.
      if (strand.successor().kind() == WaitKind.EACH
          && !done.contains(requireNonNull(recordOf(strand.follower())).origin())) {
        absentFrom.put(strand.follower(), ofJob(strand) + ItemWaits.MISSING, strand.job().ref);
      }
    }
    List<JobRef> open = List.copyOf(reasons.keySet());
    Set<JobRef> behind = behind(open);
    List<JobRef> first = open.stream().filter(job -> !behind.contains(job)).toList();
    // Jobs that were extended may each have waited for the other.
    return (first.isEmpty() ? open : first)
        .stream()
            .map(job -> new Due(job, requireNonNull(reasons.get(job)), absentFrom.row(job)))
            .toList();
  }

  private Set<JobRef> behind(List<JobRef> jobs) {
    return Sets.newHashSet(
        Traverser.<JobRef>forGraph(this::dependentsOf)
            .breadthFirst(jobs.stream().flatMap(job -> dependentsOf(job).stream()).toList()));
  }

  /** These followers and those whose turn comes later, by each text that a task may call them. */
  SetMultimap<String, JobRef> yetToRerun(List<Due> due) {
    List<JobRef> first = due.stream().map(Due::job).toList();
    SetMultimap<String, JobRef> byName = HashMultimap.create();
    for (JobRef job : Iterables.concat(first, behind(first))) {
      JobRecord record = recordOf(job);
      if (record != null && !record.mended() && record.state() != Job.State.SUCCEEDED) {
        Stream.of(job.job(), "id:" + record.id, Long.toString(record.id))
            .forEach(name -> byName.put(name, job));
      }
    }
    return byName;
  }

  /** The followers that stay cancelled, though the job was to bring them along. */
  List<String> leftOut() {
    return strands()
        .filter(strand -> isVisible(strand.follower()))
        .map(this::whyLeftOut)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  private @Nullable String whyLeftOut(Strand strand) {
    String lane = lanes.get(strand.follower().lane()).path();
    String follower = "job '%s' in lane %s".formatted(strand.follower().job(), lane);
    String job = strand.job().ref.job();
    if (recordOf(strand.follower()) == null && isSure(strand)) {
      return strand.follower().job().isEmpty()
          ? "tasks in lane %s that have no job followed '%s', and only jobs can be rerun; submit again those that were cancelled"
              .formatted(lane, job)
          : "%s followed '%s' and has expired; submit again what was cancelled of it"
              .formatted(follower, job);
    }
    if (!mayLackRerun(strand)) {
      return null;
    }
    if (!strand.canGoOn()) {
      return "%s was not rerun, as '%s' has still not succeeded; rerun that, or its last rerun, with its followers"
          .formatted(follower, job);
    }
    return strand.successor().cancelled() || hasAllReruns(strand.job())
        ? null
        : "%s was not rerun, as the rerun of '%s' has expired; submit again what was cancelled of it"
            .formatted(follower, job);
  }

  private boolean isVisible(JobRef job) {
    return job.livesIn(lanes) && Lane.within(lanes.get(job.lane()).path(), visible);
  }

  /** Releases before 0.7.0 kept no note of the followers that they cancelled. */
  List<String> withUnknownFollowers() {
    return records.values().stream()
        .filter(job -> job.ref.id() == JobRef.UNNUMBERED && job.total().unsuccessful() > 0)
        .map(
            job ->
                "job '%s' is from before release 0.7.0, and there are too many results to find all the followers that were cancelled then; rerun each by its name"
                    .formatted(job.ref.job()))
        .toList();
  }

  /** The rerun of each follower, unless that has been cancelled and rerun in its turn. */
  List<RerunProgress.Follower> reruns() {
    Set<JobRef> followers =
        strands()
            .filter(strand -> isSure(strand) || strand.canGoOn())
            .map(Strand::follower)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    return followers.stream()
        .flatMap(job -> Stream.ofNullable(recordOf(job)))
        .map(this::rerunOf)
        .filter(
            rerun ->
                rerun != null
                    && !(followers.contains(rerun.ref)
                        && rerun.mended()
                        && rerun.total().unfinished() == 0))
        .map(
            rerun ->
                new RerunProgress.Follower(
                    lanes.get(requireNonNull(rerun).ref.lane()).path(),
                    rerun.ref.job(),
                    rerun.total().tasks()))
        .toList();
  }
}
