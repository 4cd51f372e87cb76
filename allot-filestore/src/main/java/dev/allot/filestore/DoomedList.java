package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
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

  private static final Duration SURELY_OVER = Duration.ofSeconds(5);

  private final ObjectStore store;
  private final String key;
  private final byte[] text;
  private long seenAtNanos = System.nanoTime();

  /** Stores it. */
  DoomedList(ObjectStore store, ObjectKeys lane, Collection<String> doomed) throws IOException {
    this.store = store;
    key = lane.doomed();
    text = (UUID.randomUUID() + "\n" + String.join("\n", doomed)).getBytes(UTF_8);
    store.put(key, text);
  }

  static Set<String> read(ObjectStore store, ObjectKeys lane) throws IOException {
    byte[] list = store.get(lane.doomed());
    return list == null ? Set.of() : new String(list, UTF_8).lines().collect(Collectors.toSet());
  }

  /** Removes one that another sweep has left, and that may only have stalled. */
  static void revoke(ObjectStore store, ObjectKeys lane) throws IOException {
    var own = new DoomedList(store, lane, read(store, lane));
    Uninterruptibles.sleepUninterruptibly(SURELY_OVER);
    own.remove();
  }

  synchronized void requireStanding() throws IOException {
    while (System.nanoTime() - seenAtNanos > LEASE.toNanos()) {
      long askedAtNanos = System.nanoTime();
      if (!Arrays.equals(store.get(key), text)) {
        throw new IOException("another peer has taken over");
      }
      seenAtNanos = askedAtNanos;
    }
  }

  void remove() throws IOException {
    requireStanding();
    store.delete(key);
  }
}
