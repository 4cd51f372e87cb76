package dev.allot.shard.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Table;
import com.google.common.collect.Tables;
import dev.allot.shard.model.JobPermitReport;
import dev.allot.shard.model.JobPermitReport.Part;
import dev.allot.shard.model.JobPermitReport.Turn;
import dev.allot.shard.model.JobRef;
import java.util.ArrayList;
import java.util.Comparator;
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

  /** The shards whose turns bear the priority that was last set. The two kinds do not compare. */
  private final Set<Integer> belowLevel8 = new HashSet<>();

  private final StoredItems stored;

  private record Placed(int shard, Part part, Turn turn) {}

  JobOrder(StoredItems stored) {
    this.stored = stored;
  }

  void follow(@Nullable JobPermitReport before, JobPermitReport after) {
    if (before != null) {
      before.parts().forEach(part -> waiting.remove(part.job(), before.shard()));
    }
    for (Part part : after.parts()) {
      if (part.next() != null && !part.next().isEmpty()) {
        waiting.put(part.job(), after.shard(), part);
      }
    }
    var _ =
        after.anyParked() == null
            ? belowLevel8.add(after.shard())
            : belowLevel8.remove(after.shard());
    stored.keepOnly(jobs());
    stored.heard(after);
  }

  Set<JobRef> jobs() {
    return waiting.rowKeySet();
  }

  /** The shards whose tasks are next, each once for every free permit that is theirs. */
  List<Integer> next(JobRef job, ToIntFunction<Part> free) {
    Map<Integer, Part> parts = waiting.row(job);
    if (parts.values().stream().allMatch(part -> free.applyAsInt(part) == 0)
        || parts.keySet().stream().map(belowLevel8::contains).distinct().count() > 1) {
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
        keptBack.add(requireNonNullElse(turn.waits(), turn.kind()));
      } else if (turn.state() == Turn.State.UNLISTED
          || keptBack.contains(turn.kind())
          || keptBack.contains(turn.waits())
          || shards.size() >= free.applyAsInt(placed.part)
          || !stored.covers(job, turn.item())) {
        break;
      } else {
        shards.add(placed.shard);
      }
    }
    return shards;
  }
}
