package dev.allot.shard.audit;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.AuditAction;
import dev.allot.api.AuditQuery;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.view.AuditRecord;

/**
 * Which records a reader wants, and may see.
 *
 * @param ownLanesOnly the reader must not see what an earlier lane with the same path did
 */
public record AuditFilter(AuditQuery query, long sinceMs, long untilMs, boolean ownLanesOnly) {
  /** For the holder of a token for this subtree, within which the query's lane must lie. */
  public AuditFilter forTeam(String subtree) {
    return new AuditFilter(
        query.inLane(requireNonNullElse(query.lane(), subtree)),
        sinceMs,
        untilMs,
        !subtree.isEmpty());
  }

  boolean shows(int laneId, long laneSerial, LaneTree lanes) {
    Lane lane = lanes.get(laneId);
    return !ownLanesOnly || (lane.serial() == laneSerial && Lane.within(lane.path(), subtree()));
  }

  public boolean matches(AuditRecord entry, LaneTree lanes) {
    return shows(entry.laneId(), entry.laneSerial(), lanes)
        && Lane.within(entry.lane(), subtree())
        && entry.stamp().atMs() >= sinceMs
        && entry.stamp().atMs() < untilMs
        && (query.by() == null || query.by().equals(entry.stamp().by()))
        && (query.action() == null || AuditAction.covers(query.action(), entry.action()))
        && (query.subject() == null || query.subject().equals(entry.subject()));
  }

  private String subtree() {
    return requireNonNullElse(query.lane(), "");
  }
}
