package dev.allot.dispatch;

import dev.allot.env.PeerId;
import dev.allot.scheduler.decider.DeciderRing;
import dev.allot.scheduler.decider.LaneReport;
import dev.allot.scheduler.decider.Rest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The latest gossip of each lane. When a lane's decider moves, the old one's last word stands until
 * the new one is heard, as the other lanes would otherwise take its share meanwhile.
 */
final class HeardLanes {
  /** A lane of which its new decider says nothing for this long has no tasks. */
  private static final long HANDOVER_MS = 3_000;

  /** A lane that rests is forgotten once its word has failed to come this often. */
  private static final int RESTS_AWAITED = 4;

  /** After a stop of all stable peers, the shards open one by one. A lost one never does. */
  private static final long NEXT_SHARD_AWAITED_MS = 8_000;

  private Map<Integer, Heard> lanes = new LinkedHashMap<>();

  private long listeningSinceMs;
  private int mostShards;
  private long completeFromMs;
  private long readAtMs = Long.MIN_VALUE;

  /** {@code atMs} is when it last stood, which may be long after it was said. */
  private record Heard(PeerId decider, LaneReport report, long saidAtMs, long atMs) {}

  List<LaneReport> read(LoadTable table, DeciderRing deciders, long nowMs) {
    if (readAtMs < nowMs - HANDOVER_MS) {
      listeningSinceMs = nowMs;
      mostShards = -1;
    }
    int shards = table.shards().size();
    if (shards > mostShards && (mostShards < 0 || nowMs < completeFromMs)) {
      mostShards = shards;
      completeFromMs =
          table.hasAllShards() ? listeningSinceMs + HANDOVER_MS : nowMs + NEXT_SHARD_AWAITED_MS;
    }
    readAtMs = nowMs;
    Map<Integer, Heard> before = lanes;
    lanes = LinkedHashMap.newLinkedHashMap(before.size());
    Map<PeerId, @Nullable Rest> rests = new HashMap<>();
    for (LoadTable.Notice notice : table.notices()) {
      rests.put(notice.owner(), notice.report().rest());
      for (LaneReport report : notice.report().lanes()) {
        if (notice.owner().equals(deciders.of(report.lane()))) {
          lanes.put(report.lane(), new Heard(notice.owner(), report, nowMs, nowMs));
        }
      }
    }
    before.forEach(
        (lane, heard) -> {
          Rest rest = rests.get(heard.decider);
          if (!heard.decider.equals(deciders.of(lane))) {
            if (nowMs - heard.atMs < HANDOVER_MS) {
              lanes.putIfAbsent(lane, heard);
            }
          } else if (rest != null && nowMs - heard.saidAtMs < RESTS_AWAITED * rest.ms()) {
            lanes.putIfAbsent(lane, new Heard(heard.decider, heard.report, heard.saidAtMs, nowMs));
          }
        });
    return lanes.values().stream().map(Heard::report).toList();
  }

  /** A new owner has no last word of lanes whose deciders have moved, or whose shards are shut. */
  boolean complete(long nowMs) {
    return readAtMs >= nowMs - HANDOVER_MS && nowMs >= completeFromMs;
  }
}
