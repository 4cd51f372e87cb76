package dev.allot.gateway.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.allot.api.Job;
import dev.allot.lane.Lane;
import dev.allot.shard.job.BlindStart;
import dev.allot.shard.job.Expected;
import dev.allot.shard.job.JobPart;
import dev.allot.shard.job.JobProgress;
import dev.allot.shard.job.JobRef;
import dev.allot.shard.job.Remains;
import dev.allot.task.Reruns;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds up the shards' parts of jobs, and judges each job with its other lanes and its reruns. */
final class JobSums {
  private final Map<String, JobPart> byName = new TreeMap<>();
  private final ListMultimap<String, JobPart> partsByName = ArrayListMultimap.create();

  private final long retentionMs;

  JobSums(long retentionMs) {
    this.retentionMs = retentionMs;
  }

  void add(JobPart part) {
    String name = nameOf(part.counts().lane(), part.counts().job());
    partsByName.put(name, part);
    byName.merge(name, part, JobPart::plus);
  }

  /** Call it whenever all that were asked have answered. */
  void leaveOutLeftovers() {
    byName.replaceAll(
        (name, sum) -> {
          if (sum.progress().notes().blindStart() == null) {
            return sum;
          }
          List<JobPart> leftovers = livedOn(name, sum.counts()) ? List.of() : leftoversOf(name);
          return partsByName.get(name).stream()
              .filter(each -> !leftovers.contains(each))
              .reduce(JobPart::plus)
              .orElse(sum);
        });
  }

  private List<JobPart> leftoversOf(String name) {
    return BlindStart.leftovers(partsByName.get(name), JobPart::progress);
  }

  /** The group in which the job of its leftovers may have lived on, if that spanned lanes. */
  private Optional<String> groupOfLeftovers(String name) {
    return leftoversOf(name).stream()
        .reduce(JobPart::plus)
        .filter(sum -> sum.progress().spansLanes())
        .map(sum -> inLane(sum).group());
  }

  private boolean livedOn(String name, Job own) {
    String group = groupOfLeftovers(name).orElse(null);
    return group != null
        && byName.values().stream()
            .map(JobPart::counts)
            .filter(other -> other.job().equals(own.job()) && !other.lane().equals(own.lane()))
            .filter(other -> Lane.within(other.lane(), group))
            .anyMatch(
                other ->
                    BlindStart.livedOn(
                        progressOf(name), progressOf(nameOf(other.lane(), other.job()))));
  }

  private List<JobProgress> progressOf(String name) {
    return partsByName.get(name).stream().map(JobPart::progress).toList();
  }

  void retain(Predicate<String> names) {
    byName.values().removeIf(part -> !names.test(part.counts().job()));
    partsByName.keySet().retainAll(byName.keySet());
  }

  /** Those that expect tasks, in the lanes that are given by their paths. */
  List<Expected.Of> expected(Map<String, Lane> leaves) {
    return byName.values().stream()
        .filter(part -> !part.progress().notes().expected().isEmpty())
        .filter(part -> leaves.containsKey(part.counts().lane()))
        .map(
            part ->
                new Expected.Of(
                    JobRef.of(
                        requireNonNull(leaves.get(part.counts().lane())), part.counts().job()),
                    part.progress().notes().expected()))
        .toList();
  }

  /** The counts of the parts whose states depend on reruns. */
  List<Job> needingReruns() {
    return byName.values().stream()
        .filter(part -> part.progress().needsRerun())
        .map(JobPart::counts)
        .toList();
  }

  /** {@code scope} is the lane or group that was asked about. */
  List<Job> jobs(String scope, Predicate<String> names) {
    ListMultimap<String, JobPart> spanning =
        Multimaps.index(
            withTasks().filter(part -> part.progress().spansLanes()).toList(),
            part -> part.counts().job());
    return withTasks()
        .filter(part -> Lane.within(part.counts().lane(), scope))
        .filter(part -> names.test(part.counts().job()))
        .<Job>mapMulti(
            (part, jobs) -> {
              List<JobPart> ofName =
                  part.progress().spansLanes()
                      ? spanning.get(part.counts().job()).stream()
                          .filter(other -> inLane(part).belongsWith(inLane(other)))
                          .toList()
                      : List.of(part);
              List<JobPart> whole = withoutEarlierUses(ofName);
              int lacking = lanesLacking(part, whole, scope);
              if (whole.contains(part)
                  && (whole.stream().anyMatch(this::isAlive)
                      || (lacking > 0 && part.progress().remains().kept()))) {
                jobs.accept(judge(part, scope.equals(part.counts().lane()) ? 0 : lacking));
              }
            })
        .toList();
  }

  private Stream<JobPart> withTasks() {
    return byName.values().stream().filter(part -> part.progress().tasks() > 0);
  }

  /**
   * The counts of an expired job may stay for its followers, or until the shards have dropped them
   * one by one. They stand for a job only while its rerun lasts, or it is awaited and not yet
   * whole.
   */
  private boolean isAlive(JobPart part) {
    JobProgress progress = part.progress();
    JobPart rerun = rerunOf(part);
    return progress.remains() == Remains.CURRENT
        || (progress.remains().kept()
            && (!progress.state(false).ended() || (rerun != null && isAlive(rerun))));
  }

  /**
   * Leaves out parts that had expired before all the live ones began. If those lack no lane, it is
   * enough that they had ended.
   */
  private List<JobPart> withoutEarlierUses(List<JobPart> parts) {
    List<JobPart> alive = parts.stream().filter(this::isAlive).toList();
    long beganAtMs = alive.stream().mapToLong(part -> part.times().acceptedAtMs()).min().orElse(0);
    boolean lackLanes =
        alive.stream().anyMatch(part -> part.progress().notes().lanes() > alive.size());
    long endedByMs = lackLanes ? beganAtMs - retentionMs : beganAtMs;
    return parts.stream()
        .filter(part -> isAlive(part) || part.times().finishedAtMs() >= endedByMs)
        .toList();
  }

  /**
   * By name, the group around the scope that may hold the lanes which a job seems to lack, or those
   * of its leftovers.
   */
  Map<String, String> groupsToSearch(String scope, Predicate<String> names) {
    Map<String, String> groups = new TreeMap<>();
    for (Job each : jobs(scope, names)) {
      String name = nameOf(each.lane(), each.job());
      Stream<String> lacking =
          each.missingLanes() > 0
              ? Stream.of(inLane(requireNonNull(byName.get(name))).group())
              : Stream.empty();
      Stream.concat(lacking, groupOfLeftovers(name).stream())
          .filter(group -> !Lane.within(group, scope))
          .forEach(
              group ->
                  groups.merge(
                      each.job(), group, (one, other) -> Lane.within(one, other) ? other : one));
    }
    return groups;
  }

  private static LaneJob inLane(JobPart part) {
    return new LaneJob(part.counts().lane(), part.progress().notes());
  }

  /**
   * Parts outside the scope may be another job of the same sender, unless they make up just what is
   * lacking.
   */
  private static int lanesLacking(JobPart part, List<JobPart> whole, String scope) {
    int lanes = part.progress().notes().lanes();
    long inScope = whole.stream().filter(each -> Lane.within(each.counts().lane(), scope)).count();
    return whole.size() == lanes ? 0 : (int) Math.max(0, lanes - inScope);
  }

  private Job judge(JobPart part, int missingLanes) {
    JobPart rerun = missingLanes > 0 ? null : rerunOf(part);
    if (rerun == null) {
      return part.toJob(part.progress().state(missingLanes > 0), missingLanes, null);
    }
    return part.toJob(judge(rerun, 0).state(), 0, rerun.counts().job());
  }

  private @Nullable JobPart rerunOf(JobPart part) {
    JobProgress progress = part.progress();
    JobPart next =
        progress.needsRerun()
            ? byName.get(nameOf(part.counts().lane(), Reruns.nameAfter(part.counts().job())))
            : null;
    return next != null && progress.isRerunBy(next.progress()) ? next : null;
  }

  private static String nameOf(String lane, String job) {
    return lane + " " + job;
  }
}
