package dev.allot.view;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import dev.allot.api.AuditAction;
import dev.allot.api.AuditPage;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;

/**
 * An entry of the audit log, as it is stored.
 *
 * @param lane the path that the lane had then, which is empty for the whole pool
 */
public record AuditRecord(
    AuditStamp stamp,
    String action,
    String lane,
    int laneId,
    long laneSerial,
    String subject,
    String detail) {
  private static final int MOST_DETAIL = 400;

  public static AuditRecord of(
      AuditStamp stamp, AuditAction action, Lane lane, String subject, String detail) {
    return new AuditRecord(
        stamp,
        action.word(),
        lane.path(),
        lane.id(),
        lane.serial(),
        subject,
        Ascii.truncate(detail, MOST_DETAIL, "..."));
  }

  public static AuditRecord ofPool(
      AuditStamp stamp, AuditAction action, String subject, String detail) {
    return of(stamp, action, LaneTree.empty().get(Lane.ROOT), subject, detail);
  }

  public AuditPage.Entry toEntry() {
    return new AuditPage.Entry(
        stamp.atMs(),
        stamp.by(),
        action,
        Strings.emptyToNull(lane),
        Strings.emptyToNull(subject),
        Strings.emptyToNull(detail));
  }
}
