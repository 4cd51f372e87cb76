package dev.allot.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of the audit log, oldest first.
 *
 * @param next the cursor of the next page, or null at the end. A page before that may be empty.
 */
public record AuditPage(
    List<Entry> entries, @Nullable String next, List<Integer> unreachableShards) {
  /**
   * One thing that someone did.
   *
   * @param by the token's name, {@code (admin)}, or {@code (operator)} for the pool key
   * @param action see {@link AuditAction#word}
   * @param lane null if it concerns the whole pool
   * @param subject the task, job, token, peer, disk or shards
   */
  public record Entry(
      long atMs,
      String by,
      String action,
      @Nullable String lane,
      @Nullable String subject,
      @Nullable String detail) {}
}
