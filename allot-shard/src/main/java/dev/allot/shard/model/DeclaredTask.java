package dev.allot.shard.model;

import dev.allot.api.Since;
import org.jspecify.annotations.Nullable;

/**
 * A task that a sender has for a job.
 *
 * @param key null if it can only come under another key, as its own belongs to a different task
 * @param digest of its content, or {@link #ANY_CONTENT}
 * @param item null unless later items wait for it, should its job have a limit
 * @param origin if it was found to be stored, that of the try which stored it; see {@link NewTask}
 */
public record DeclaredTask(
    @Nullable String key,
    long digest,
    @Since(7) @Nullable Long item,
    @Since(8) @Nullable Long origin) {
  public static final long ANY_CONTENT = 0;

  /** Starts the keys that peers and clients make up, and may draw anew after a refusal. */
  public static final String MADE_UP = "auto-";

  /** With eight hex digits, it ends a made-up key that stands for the one before this mark. */
  private static final String AGAIN = "-again-";

  private static final int AGAIN_LENGTH = AGAIN.length() + 8;

  /** In a gap, it precedes a key that has turned out to belong to a different task. */
  private static final String TAKEN = MADE_UP + "\0";

  public DeclaredTask(@Nullable String key, long digest) {
    this(key, digest, null, null);
  }

  public DeclaredTask storedBy(@Nullable Long firstTry) {
    return new DeclaredTask(key, digest, item, firstTry);
  }

  /** Data format 4 declared a task that had no key by its digest alone. */
  public static DeclaredTask imported(long digest) {
    return new DeclaredTask(MADE_UP + "imported-" + Long.toHexString(digest), digest);
  }

  /** Its identical twins share its key, and are found all at once. */
  public boolean wasImported() {
    return equals(imported(digest));
  }

  /** The key under which it was first declared. */
  public @Nullable String firstKey() {
    if (key == null) {
      return null;
    }
    if (key.startsWith(TAKEN)) {
      return key.substring(TAKEN.length());
    }
    return isRetry() ? key.substring(0, key.length() - AGAIN_LENGTH) : key;
  }

  /** Whether its key says which refused task it is, so that it takes no other's place. */
  public boolean isRetry() {
    return key != null
        && key.startsWith(MADE_UP)
        && key.startsWith(AGAIN, key.length() - AGAIN_LENGTH);
  }

  /** As a gap lists it once it is known to be in conflict. */
  public DeclaredTask withKeyTaken() {
    return knownByContent() ? this : new DeclaredTask(TAKEN + key, digest);
  }

  /**
   * Whether a later task with the same content is its resend, whatever the key. That needs a task
   * which cannot come under its own, since an identical one could be another.
   */
  public boolean knownByContent() {
    return key == null || key.startsWith(TAKEN) || wasImported();
  }
}
