package dev.allot.exec.account;

import dev.allot.exec.host.Stamp;
import dev.allot.exec.linux.UnixAccount;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The host's accounts and groups, as they are now. An answer is kept for a few seconds, since a
 * directory on the network is slow, and for as long as that directory fails.
 */
final class NameService {
  private static final Duration FRESH_FOR = Duration.ofSeconds(10);

  private final Answers<UnixAccount> users = new Answers<>(UnixAccount::named);
  private final Answers<Integer> groups = new Answers<>(UnixAccount::groupNumber);

  /** Null if there is none. Throws if the service has never answered. */
  @Nullable UnixAccount user(String name) throws IOException {
    return users.get(name);
  }

  @Nullable Integer group(String name) throws IOException {
    return groups.get(name);
  }

  interface Source<T> {
    @Nullable T ask(String name) throws IOException;
  }

  /** The answers to one kind of question. Any thread may ask. */
  static final class Answers<T> {
    private record Answer<T>(@Nullable T value, List<Stamp> lists, long atNanos) {
      boolean isFresh() {
        return System.nanoTime() - atNanos < FRESH_FOR.toNanos()
            && lists.stream().allMatch(Stamp::holds);
      }
    }

    private final Source<T> source;
    private final Map<String, Answer<T>> known = new ConcurrentHashMap<>();

    Answers(Source<T> source) {
      this.source = source;
    }

    @Nullable T get(String name) throws IOException {
      Answer<T> old = known.get(name);
      if (old != null && old.isFresh()) {
        return old.value();
      }
      List<Stamp> lists = LaneNames.stamps();
      T value;
      try {
        value = source.ask(name);
      } catch (IOException e) {
        if (old == null || old.value() == null) {
          throw e;
        }
        value = old.value();
      }
      known.put(name, new Answer<>(value, lists, System.nanoTime()));
      return value;
    }
  }
}
