package dev.allot.shard.record;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.allot.shard.model.JobRef;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/** A job's other lanes. Only jobs from before level 7, and reruns, have any. */
final class Siblings {
  /** The jobs of its name in the other lanes to which it was sent. */
  final Set<JobRef> all = new LinkedHashSet<>();

  /** Those of them that have been found to have no task or result left. */
  final Set<JobRef> expired = new LinkedHashSet<>();

  /** Those of its siblings that were named since it was last whole, and by which request. */
  private final Map<JobRef, Long> named = new LinkedHashMap<>();

  /** By sibling. */
  private final Map<JobRef, RecordRow.JointRequests> jointRequests = new LinkedHashMap<>();

  private final LongPredicate isUnsettled;

  /** The predicate says whether the job has a gap of that request. */
  Siblings(LongPredicate isUnsettled) {
    this.isUnsettled = isUnsettled;
  }

  void load(RecordRow row) {
    all.addAll(row.siblings());
    expired.addAll(row.expiredSiblings());
    row.newSiblings().forEach(one -> named.put(one.job(), one.request()));
    row.jointRequests().forEach(joint -> jointRequests.put(joint.sibling(), joint));
  }

  List<RecordRow.NewSibling> newlyNamed() {
    return named.entrySet().stream()
        .map(one -> new RecordRow.NewSibling(one.getKey(), one.getValue()))
        .toList();
  }

  List<RecordRow.JointRequests> jointRequests() {
    return List.copyOf(Maps.filterKeys(jointRequests, all::contains).values());
  }

  /** Call it before the request's gap is entered. */
  void add(JobRef job, long request) {
    if (!hasJointRequest(job, request)) {
      jointRequests.put(
          job, new RecordRow.JointRequests(job, jointSum(job) + hash(request), request));
    }
    expired.remove(job);
    if (all.add(job) || named.containsKey(job)) {
      named.merge(job, request, (a, b) -> a.equals(b) ? a : RecordRow.NewSibling.SEVERAL);
    }
  }

  /** A request stores a task only once all its siblings are open. */
  void settle(long request, Settlement outcome) {
    for (JobRef job : outcome.unjoinedSiblings()) {
      if (hasJointRequest(job, request)) {
        jointRequests.put(job, new RecordRow.JointRequests(job, jointSum(job) - hash(request), 0));
      }
    }
    outcome.unusedSiblings().stream()
        .filter(job -> named.remove(job, request))
        .forEach(all::remove);
    if (!outcome.accepted().isEmpty()) {
      named.values().removeIf(namer -> namer == request);
    }
  }

  private boolean hasJointRequest(JobRef sibling, long request) {
    RecordRow.JointRequests joint = jointRequests.get(sibling);
    return joint != null && (joint.latest() == request || isUnsettled.test(request));
  }

  void endJointRequests(JobRef sibling) {
    jointRequests.put(sibling, new RecordRow.JointRequests(sibling, 0, 0));
  }

  /** Whether all that it had with the sibling have expired there, or were taken back. */
  boolean jointRequestsHaveEnded(JobRef sibling) {
    return jointRequests.containsKey(sibling) && jointSum(sibling) == 0;
  }

  long jointSum(JobRef sibling) {
    RecordRow.JointRequests joint = jointRequests.get(sibling);
    return joint == null ? 0 : joint.sum();
  }

  private static long hash(long request) {
    return Hashing.murmur3_128().hashLong(request).asLong();
  }
}
