package dev.allot.shard.model;

import dev.allot.task.TaskRef;
import org.jspecify.annotations.Nullable;

/**
 * What a key was first used for.
 *
 * @param digest tells a resend from a different task under the same key
 * @param origin tells a peer's own retry, which is still an acceptance, from a client's resend
 * @param account its sender's, or empty for none; null before data format 4
 * @param twins only in data format 4; see {@link OldRows#deleteWith}
 * @param jobId see {@link JobRef#id}
 */
public record KeyRow(
    TaskRef task, long digest, long origin, @Nullable String account, int twins, long jobId) {

  /** Whether a task is this one. Under another account, the same command is another task. */
  public boolean matches(long otherDigest, String otherAccount) {
    return digest == otherDigest && (account == null || account.equals(otherAccount));
  }
}
