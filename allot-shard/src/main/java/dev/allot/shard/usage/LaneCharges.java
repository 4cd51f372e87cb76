package dev.allot.shard.usage;

import static java.util.Objects.requireNonNullElse;

import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a lane's tasks on one shard were charged in a day or a month, by job and submitter.
 *
 * <p>Sums by submitter are exact. Only so many jobs are kept apart, by the Space-Saving rule of
 * Metwally and others: a new one takes the place, and the rank, of the lowest, whose sum moves to
 * the entry for no job. So a job with over a hundredth of the total always has an entry.
 *
 * @param lineage the serials of the lanes from the top level down to this one, as it may die first
 * @param writtenAtAgeMs the shard's age when the latest of them was added; null before data format
 *     4
 */
public record LaneCharges(
    int lane, String path, List<Long> lineage, List<Entry> entries, @Nullable Long writtenAtAgeMs) {
  static final int MAX_JOBS = 100;

  /** An empty job is none, and an empty submitter is not known. */
  public record Payer(String job, String submitter) {}

  /** The rank is its charge, and the most that the job can have had before it got an entry. */
  public record Entry(Payer payer, long tasks, long chargedMs, long cpuMs, long rank) {
    Entry plus(Entry other) {
      return new Entry(
          payer,
          tasks + other.tasks,
          chargedMs + other.chargedMs,
          cpuMs + other.cpuMs,
          rank + other.rank);
    }

    private boolean named() {
      return !payer.job().isEmpty();
    }
  }

  static LaneCharges none(LaneTree lanes, int lane) {
    List<Long> lineage = lanes.lineage(lane).stream().map(Lane::serial).toList();
    return new LaneCharges(lane, lanes.get(lane).sentTo(), lineage, List.of(), null);
  }

  long serial() {
    return lineage.getLast();
  }

  LaneCharges plus(Iterable<Entry> more, long addedAtAgeMs) {
    Map<Payer, Entry> sums = new LinkedHashMap<>();
    entries.forEach(entry -> sums.put(entry.payer(), entry));
    List<Entry> named = entries.stream().filter(Entry::named).toList();
    long lowest =
        named.size() < MAX_JOBS ? 0 : named.stream().mapToLong(Entry::rank).min().orElse(0);
    for (Entry entry : more) {
      sums.putIfAbsent(entry.payer(), new Entry(entry.payer(), 0, 0, 0, lowest));
      sums.merge(entry.payer(), entry, Entry::plus);
    }
    List<Entry> ranked = new ArrayList<>(sums.values());
    ranked.removeIf(entry -> !entry.named());
    ranked.sort(Comparator.comparingLong(Entry::rank).reversed());
    for (Entry small : ranked.subList(Math.min(MAX_JOBS, ranked.size()), ranked.size())) {
      sums.remove(small.payer());
      Payer rest = new Payer("", small.payer().submitter());
      sums.merge(
          rest, new Entry(rest, small.tasks(), small.chargedMs(), small.cpuMs(), 0), Entry::plus);
    }
    long ageMs = Math.max(addedAtAgeMs, requireNonNullElse(writtenAtAgeMs, 0L));
    return new LaneCharges(lane, path, lineage, List.copyOf(sums.values()), ageMs);
  }

  /** Its path now. A lane that has died is marked, as another may have its name. */
  String pathIn(LaneTree lanes) {
    return lives(lanes) ? lanes.get(lane).path() : path + "~" + serial();
  }

  boolean within(LaneTree lanes, String subtree) {
    if (subtree.isEmpty() || lives(lanes)) {
      return Lane.within(pathIn(lanes), subtree);
    }
    Lane top = lanes.open(subtree);
    return top != null
        && (lineage.contains(top.serial())
            || (path.startsWith(subtree + "/") && serial() >= top.heldSince()));
  }

  private boolean lives(LaneTree lanes) {
    return lanes.has(lane) && lanes.get(lane).serial() == serial();
  }
}
