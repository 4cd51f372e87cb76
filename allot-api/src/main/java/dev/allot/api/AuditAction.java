package dev.allot.api;

import java.util.Locale;

/** What the audit log records. */
public enum AuditAction {
  LANE_ADD,
  LANE_CHANGE,
  LANE_REMOVE,
  RETENTION_CHANGE,
  TOKEN_CREATE,
  TOKEN_REVOKE,
  TOKEN_REPLACE,
  PEER_CORDON,
  PEER_UNCORDON,
  PEER_RESTART,
  PEER_STOP,
  STOP_CANCEL,
  DISK_FORGET,
  POOL_UPGRADE,
  POOL_RECOVER,
  SHARD_RECOVER,
  RESTORE_BEGIN,
  RESTORE_FINISH,
  RESTORE_ABANDON,
  TASK_CANCEL,
  JOB_CANCEL,
  JOB_HOLD,
  JOB_RELEASE,
  JOB_PRIORITY,
  JOB_LIMIT,
  JOB_CLOSE,
  JOB_RERUN,
  TASK_SIGNAL,
  TASK_REQUEUE,
  TASK_EXEC,
  PEER_DRAIN,
  POOL_BACKUP,
  POOL_PAUSE,
  POOL_RESUME,
  WORKER_REVOKE;

  /** Such as {@code job.cancel}. It is stored, so it never changes. */
  public String word() {
    return name().toLowerCase(Locale.ROOT).replace('_', '.');
  }

  /** Whether a filter, which is a word or the part before its dot, covers that word. */
  public static boolean covers(String filter, String word) {
    return word.equals(filter) || word.startsWith(filter + ".");
  }
}
