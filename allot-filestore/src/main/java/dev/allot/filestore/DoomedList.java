package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The keys that a sweep is about to delete. Senders treat them as gone for as long as it is stored.
 */
final class DoomedList {
  /** A sweep deletes only this soon after it has seen that its list still stands. */
  private static final Duration LEASE = Duration.ofSeconds(2);

  /**
   * A call that got no answer may still be on its way. S3 refuses it 15 minutes after it was
   * signed.
   */
  private static final Duration CALLS_LINGER = Duration.ofMinutes(16);

  /** A list that is in use is written again this often, so that an old one is surely not. */
  private static final Duration RENEWAL = Duration.ofMinutes(1);

  private final ObjectStore store;
  private final String key;
  private final byte[] text;
  private long seenAtNanos = System.nanoTime();
  private long writtenAtNanos = seenAtNanos;

  /** Stores it. */
  DoomedList(ObjectStore store, ObjectKeys lane, Collection<String> doomed) throws IOException {
    this.store = store;
    key = lane.doomed();
    text = (UUID.randomUUID() + "\n" + String.join("\n", doomed)).getBytes(UTF_8);
    Ballast.putEvenIfFull(store, key, text);
  }

  static Set<String> read(ObjectStore store, ObjectKeys lane) throws IOException {
    byte[] list = store.get(lane.doomed());
    return list == null ? Set.of() : new String(list, UTF_8).lines().collect(Collectors.toSet());
  }

  /** Removes a list that was left, unless one of its deletions may still arrive. */
  static void revoke(ObjectStore store, ObjectKeys lane, long ageMs) throws IOException {
    if (ageMs > CALLS_LINGER.plus(RENEWAL).toMillis()) {
      store.delete(lane.doomed());
    }
  }

  synchronized void requireStanding() throws IOException {
    while (System.nanoTime() - seenAtNanos > LEASE.toNanos()) {
      long askedAtNanos = System.nanoTime();
      if (!Arrays.equals(store.get(key), text)) {
        throw new IOException("another peer has taken over");
      }
      if (askedAtNanos - writtenAtNanos > RENEWAL.toNanos()) {
        store.put(key, text);
        writtenAtNanos = askedAtNanos;
      }
      seenAtNanos = askedAtNanos;
    }
  }

  /** False if that may happen once more, to a later list. */
  boolean remove() throws IOException {
    requireStanding();
    return store.delete(key);
  }
}
