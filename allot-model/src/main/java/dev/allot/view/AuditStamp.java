package dev.allot.view;

import java.util.Comparator;

/**
 * Who made a call, and when. The audit log is in the order of its stamps.
 *
 * @param id never negative. It tells apart the calls of one millisecond, and stays the same when a
 *     call is repeated or goes to several shards.
 */
public record AuditStamp(String by, long atMs, long id) {
  public static final Comparator<AuditStamp> ORDER =
      Comparator.comparingLong(AuditStamp::atMs).thenComparingLong(AuditStamp::id);

  /** A call may make this many records, each with an id of its own. */
  public static final int IDS_PER_CALL = 256;

  public AuditStamp plus(int ids) {
    return new AuditStamp(by, atMs, id + ids);
  }
}
