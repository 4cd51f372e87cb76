package dev.allot.shard.model;

import org.jspecify.annotations.Nullable;

/**
 * A task that a sender has for a job.
 *
 * @param key null if it can only come under another key, as its own belongs to a different task
 * @param digest of its content, or {@link #ANY_CONTENT}
 */
public record DeclaredTask(@Nullable String key, long digest) {
  public static final long ANY_CONTENT = 0;

  /** Starts the keys that peers and clients make up, and may draw anew after a refusal. */
  public static final String MADE_UP = "auto-";

  /** Data format 4 declared a task that had no key by its digest alone. */
  public static DeclaredTask imported(long digest) {
    return new DeclaredTask(MADE_UP + "imported-" + Long.toHexString(digest), digest);
  }

  /** Its identical twins share its key, and are found all at once. */
  public boolean wasImported() {
    return equals(imported(digest));
  }

  /** Whether a later task with the same content is its resend, whatever the key. */
  public boolean knownByContent() {
    return key == null || key.startsWith(MADE_UP);
  }
}
