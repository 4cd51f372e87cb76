package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * Which entries of the audit log to read. A filter that is null lets all through.
 *
 * @param lane that lane and those under it
 * @param action see {@link AuditAction#covers}
 */
public record AuditQuery(
    @Nullable String lane, @Nullable String by, @Nullable String action, @Nullable String subject) {
  public static final AuditQuery ALL = new AuditQuery(null, null, null, null);

  public AuditQuery inLane(String other) {
    return new AuditQuery(other, by, action, subject);
  }
}
