package dev.allot.shard.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Table;
import com.google.common.collect.Tables;
import dev.allot.shard.model.JobPermitReport;
import dev.allot.shard.model.JobPermitReport.Arrival;
import dev.allot.shard.model.JobPermitReport.Part;
import dev.allot.shard.model.JobPermitReport.Turn;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.SentTogether;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Merges the turns that shards report into one order for each limited job. */
final class JobOrder {
  /** By job and shard. */
  private final Table<JobRef, Integer, Part> waiting =
      Tables.newCustomTable(new LinkedHashMap<>(), TreeMap::new);

  /** Requests that have been seen whole. Shards forget them at different times. */
  private final Set<SentTogether> whole = new HashSet<>();

  /** A job's items from this one on may have lower ones on their way. */
  private final Map<JobRef, Long> arrivingFrom = new HashMap<>();

  private record Placed(int shard, Part part, Turn turn) {}

  /** {@code all} has each shard's last report, with the new one. */
  void follow(
      @Nullable JobPermitReport before, JobPermitReport after, Collection<JobPermitReport> all) {
    if (before != null) {
      before.parts().forEach(part -> waiting.remove(part.job(), before.shard()));
    }
    for (Part part : after.parts()) {
      if (part.next() != null && !part.next().isEmpty()) {
        waiting.put(part.job(), after.shard(), part);
      }
    }
    if (before == null || !before.arrivalsOrNone().equals(after.arrivalsOrNone())) {
      count(all.stream().flatMap(report -> report.arrivalsOrNone().stream()).toList());
    }
  }

  private void count(List<Arrival> arrivals) {
    Multiset<SentTogether> arrived = HashMultiset.create();
    arrivals.forEach(arrival -> arrived.add(arrival.request(), arrival.tasks()));
    whole.retainAll(arrived.elementSet());
    arrivingFrom.clear();
    for (Arrival arrival : arrivals) {
      if (arrived.count(arrival.request()) >= arrival.request().tasks()) {
        whole.add(arrival.request());
      } else if (!whole.contains(arrival.request())) {
        arrivingFrom.merge(arrival.job(), arrival.firstItem(), Math::min);
      }
    }
  }

  /** For storing. A new owner could not add a request up again, once some shard has moved. */
  JobPermitReport withWholeRequests(JobPermitReport report) {
    List<Arrival> arrivals =
        report.arrivalsOrNone().stream()
            .map(
                one ->
                    whole.contains(one.request())
                        ? new Arrival(
                            one.job(), one.request(), one.request().tasks(), one.firstItem())
                        : one)
            .toList();
    return arrivals.isEmpty()
        ? report
        : new JobPermitReport(
            report.shard(), report.term(), report.number(), report.parts(), report.era(), arrivals);
  }

  Set<JobRef> jobs() {
    return waiting.rowKeySet();
  }

  /** The shards whose tasks are next, each once for every free permit that is theirs. */
  List<Integer> next(JobRef job, ToIntFunction<Part> free) {
    Map<Integer, Part> parts = waiting.row(job);
    if (parts.values().stream().allMatch(part -> free.applyAsInt(part) == 0)) {
      return List.of();
    }
    List<Placed> turns = new ArrayList<>();
    parts.forEach(
        (shard, part) ->
            requireNonNull(part.next()).forEach(turn -> turns.add(new Placed(shard, part, turn))));
    turns.sort(Comparator.comparing(Placed::turn, Turn.ORDER));
    List<Integer> shards = new ArrayList<>();
    Set<Integer> keptBack = new HashSet<>();
    for (Placed placed : turns) {
      Turn turn = placed.turn;
      if (turn.state() == Turn.State.KEPT_BACK) {
        keptBack.add(turn.kind());
      } else if (turn.state() == Turn.State.UNLISTED
          || keptBack.contains(turn.kind())
          || (arrivingFrom.containsKey(job) && turn.item() >= arrivingFrom.get(job))
          || shards.size() >= free.applyAsInt(placed.part)) {
        break;
      } else {
        shards.add(placed.shard);
      }
    }
    return shards;
  }
}
