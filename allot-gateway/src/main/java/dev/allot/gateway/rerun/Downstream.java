package dev.allot.gateway.rerun;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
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
import dev.allot.shard.model.JobRef;
import dev.allot.shard.record.JobRecord;
import dev.allot.shard.record.Successors;
import dev.allot.spec.WaitKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that depend on one, however remotely, with their reruns, as read at about one moment.
 */
final class Downstream {

  private final Homes homes;
  private final LaneTree lanes;
  private final String visible;
  private final Set<JobRef> asked = new HashSet<>();

  /** By name, in the order in which they were found. */
  private final Map<JobRef, JobRecord> records = new LinkedHashMap<>();

  private final ListMultimap<JobRef, Successors.Successor> successors = LinkedListMultimap.create();

  private final SetMultimap<JobRef, JobRef> links = HashMultimap.create();

  /** It leaves out the lanes that are not {@code visible}, and what lies behind their jobs. */
  Downstream(Homes homes, LaneTree lanes, String visible) {
    this.homes = homes;
    this.lanes = lanes;
    this.visible = visible;
  }

  void read(Collection<JobRef> names, Runnable then, Consumer<ApiError> onError) {
    List<JobRef> unread =
        names.stream()
            .filter(
                name ->
                    name.livesIn(lanes)
                        && Lane.within(lanes.get(name.lane()).path(), visible)
                        && asked.add(name))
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
              answers.values().forEach(answer -> answer.jobs().forEach(node -> add(node, next)));
              read(next, then, onError);
            },
            onError));
  }

  private void add(Successors.Node node, List<JobRef> next) {
    JobRecord record = new JobRecord(node.record());
    records.put(record.ref.name(), record);
    successors.putAll(record.ref, node.successors());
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

  /** The jobs that had tasks cancelled behind one that has since been mended. */
  private Stream<JobRecord> stranded() {
    return records.values().stream()
        .filter(record -> record.failure() == null)
        .flatMap(
            record ->
                successors.get(record.ref).stream()
                    .filter(one -> one.cancelled() || missesRerun(record, one)))
        .map(Successors.Successor::job)
        .distinct()
        .map(this::recordOf)
        .filter(Objects::nonNull);
  }

  /** Whether it follows the job item by item, and was sent before the job's rerun. */
  private boolean missesRerun(JobRecord job, Successors.Successor successor) {
    return successor.kind() == WaitKind.EACH
        && job.rerun() != null
        // No follower can be tied to a rerun that has expired, so each would be rerun in turn.
        && recordOf(job.rerun()) != null
        && !links.containsEntry(job.rerun(), successor.job());
  }

  private @Nullable JobRecord wholeRerunOf(JobRecord job) {
    JobRecord rerun = records.get(job.ref.nameOfRerun());
    return rerun != null && job.ref.equals(rerun.origin()) && rerun.whole() ? rerun : null;
  }

  /**
   * Those to rerun now. One that is behind another of them must wait, or it would be cancelled
   * again.
   */
  List<JobRef> due(Set<JobRef> done) {
    List<JobRef> open =
        stranded()
            .filter(job -> wholeRerunOf(job) == null && job.state() != Job.State.SUCCEEDED)
            .map(job -> job.ref)
            .filter(job -> !done.contains(job))
            .toList();
    Set<JobRef> behind =
        Sets.newHashSet(
            Traverser.<JobRef>forGraph(this::dependentsOf)
                .breadthFirst(open.stream().flatMap(job -> dependentsOf(job).stream()).toList()));
    List<JobRef> first = open.stream().filter(job -> !behind.contains(job)).toList();
    // Jobs that were extended may each have waited for the other.
    return first.isEmpty() ? open : first;
  }

  /** The latest rerun of each stranded job. */
  List<RerunProgress.Follower> reruns() {
    return stranded()
        .map(this::wholeRerunOf)
        .filter(rerun -> rerun != null && wholeRerunOf(rerun) == null)
        .map(
            rerun ->
                new RerunProgress.Follower(
                    lanes.get(requireNonNull(rerun).ref.lane()).path(),
                    rerun.ref.job(),
                    rerun.total().tasks()))
        .toList();
  }
}
