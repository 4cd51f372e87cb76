package dev.allot.shard.queue;

import dev.allot.shard.model.JobPermitReport.Arrival;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.SentTogether;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The requests of limited jobs that have lately reached a shard, as it tells one issuer. */
final class RecentArrivals {
  /** Tasks wait this long for the rest of their request, which its sender may have to repeat. */
  private static final long KEPT_MS = 60_000;

  private final SequencedMap<SentTogether, Seen> requests = new LinkedHashMap<>();

  private static final class Seen {
    final JobRef job;
    final long atMs;

    /** A call may be repeated. */
    final Set<Long> origins = new HashSet<>();

    long firstItem = Long.MAX_VALUE;

    Seen(JobRef job, long atMs) {
      this.job = job;
      this.atMs = atMs;
    }
  }

  void add(JobRef job, SentTogether request, long origin, long item, long nowMs) {
    Seen seen = requests.computeIfAbsent(request, _ -> new Seen(job, nowMs));
    seen.origins.add(origin);
    seen.firstItem = Math.min(seen.firstItem, item);
    if (requests.size() > JobLimits.MOST_IN_ORDER) {
      requests.pollFirstEntry();
    }
  }

  /** Answers whether it has forgotten any. */
  boolean expire(long nowMs) {
    return requests.values().removeIf(seen -> nowMs - seen.atMs >= KEPT_MS);
  }

  @Nullable List<Arrival> report() {
    return requests.isEmpty()
        ? null
        : requests.entrySet().stream()
            .map(
                each -> {
                  Seen seen = each.getValue();
                  return new Arrival(seen.job, each.getKey(), seen.origins.size(), seen.firstItem);
                })
            .toList();
  }
}
