package dev.allot.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.allot.api.OpenPart;
import dev.allot.api.TaskRequest;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The made-up keys of tasks that a client's calls have left unstored. A job may lack each until a
 * key names it, so the same task gets such a key if it is sent again with none.
 */
final class OwedKeys {
  private static final String AGAIN = "-again-";

  /** Bounds the memory of a program that drops what is refused. */
  private static final int MAX_CONTENTS = 100_000;

  private final SequencedMap<Long, SequencedSet<String>> byContent = new LinkedHashMap<>();

  /** Another key for the same task, which may pick another shard. */
  static String again(String key) {
    return first(key) + AGAIN + UUID.randomUUID().toString().substring(0, 8);
  }

  /** A key for a task that has none, or null if no such task is owed. */
  synchronized @Nullable String take(TaskRequest task) {
    SequencedSet<String> keys = mayHave(task) ? byContent.get(contentOf(task)) : null;
    if (keys == null) {
      return null;
    }
    String key = keys.getFirst();
    forget(task, key);
    return again(key);
  }

  synchronized void remember(TaskRequest task, String key) {
    if (task.job() != null) {
      byContent.computeIfAbsent(contentOf(task), _ -> new LinkedHashSet<>()).add(first(key));
    }
    if (byContent.size() > MAX_CONTENTS) {
      byContent.pollFirstEntry();
    }
  }

  synchronized void forget(TaskRequest task, String key) {
    if (mayHave(task)) {
      byContent.computeIfPresent(
          contentOf(task), (_, keys) -> keys.remove(first(key)) && keys.isEmpty() ? null : keys);
    }
  }

  synchronized boolean isEmpty() {
    return byContent.isEmpty();
  }

  private boolean mayHave(TaskRequest task) {
    return task.job() != null && !byContent.isEmpty();
  }

  private static String first(String key) {
    int end = key.indexOf(AGAIN);
    return end < 0 ? key : key.substring(0, end);
  }

  private static long contentOf(TaskRequest task) {
    try {
      return OpenPart.digestOf(
          PeerReply.JSON
              .writer(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
              .writeValueAsString(task.toBuilder().key(null).build()));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
