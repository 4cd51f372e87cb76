package dev.allot.membership.local;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Soft state in order of arrival, which lapses unless it is put again. When full, it takes no more.
 */
public final class Expiring<K, V> {
  private record Entry<V>(V value, long untilMs) {}

  private final Self self;
  private final int capacity;
  private final Map<K, Entry<V>> entries = new LinkedHashMap<>();

  public Expiring(Self self, int capacity) {
    this.self = self;
    this.capacity = capacity;
  }

  /** Returns false if there is no room. */
  public boolean put(K key, V value, long lifeMs) {
    if (entries.size() >= capacity && !entries.containsKey(key)) {
      dropLapsed();
      if (entries.size() >= capacity) {
        return false;
      }
    }
    entries.put(key, new Entry<>(value, self.nowMs() + lifeMs));
    return true;
  }

  public @Nullable V get(K key) {
    Entry<V> entry = entries.get(key);
    return entry == null || entry.untilMs() < self.nowMs() ? null : entry.value();
  }

  public boolean has(K key) {
    return get(key) != null;
  }

  public void remove(K key) {
    entries.remove(key);
  }

  public void clear() {
    entries.clear();
  }

  /** A copy. */
  public List<V> values() {
    if (entries.isEmpty()) {
      return List.of();
    }
    dropLapsed();
    return entries.values().stream().map(Entry::value).toList();
  }

  private void dropLapsed() {
    long now = self.nowMs();
    entries.values().removeIf(entry -> entry.untilMs() < now);
  }
}
