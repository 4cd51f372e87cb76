package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.files.FileSets;
import dev.allot.files.Parallel;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The store as backups and restores use it. They bypass its health and the quotas, so a store that
 * is full can still be saved, and a lane gets back all that it had.
 */
public final class BackupStore {
  private static final String DIGEST = "[0-9a-f]{64}";
  private static final Pattern KEY =
      Pattern.compile(
          "lanes/[0-9]{1,18}/((sets|pieces)/[0-9a-f]{2}/D|stand-ins/D|pins/D/(ended\\.)?D|output/[0-9a-z-]+\\.[0-9]+_(D|[0-9]{1,9}\\.std(out|err)))"
              .replace("D", DIGEST));
  private static final Pattern ENDS_WITH_DIGEST = Pattern.compile(DIGEST + "$");

  private final ObjectStore store;
  private final PoolFacts pool;

  BackupStore(ObjectStore store, PoolFacts pool) {
    this.store = store;
    this.pool = pool;
  }

  public static String requireKey(String key) {
    if (!KEY.matcher(key).matches()) {
      throw ApiException.invalid("key: no backup names such an object");
    }
    return key;
  }

  /** False if the key ends with a digest that these bytes do not have. */
  public static boolean fits(String key, byte[] bytes) {
    Matcher named = ENDS_WITH_DIGEST.matcher(key);
    return key.contains("/stand-ins/")
        || !named.find()
        || named.group().equals(FileSets.digest(bytes));
  }

  public void lease(String id) throws IOException {
    store.put(BackupLeases.keyOf(id), new byte[1]);
  }

  public void release(String id) throws IOException {
    store.delete(BackupLeases.keyOf(id));
  }

  /** Null if the pool's store has no sound copy that it can read. */
  public byte @Nullable [] get(String key) throws IOException {
    for (String place : placesOf(key)) {
      byte[] bytes = readable(place);
      if (bytes != null && fits(key, bytes)) {
        return bytes;
      }
    }
    if (!Objects.equals(owner(), pool.id())) {
      throw new IOException("its object `pool` does not name this pool");
    }
    return null;
  }

  byte @Nullable [] readable(String place) throws IOException {
    try {
      return CheckedRead.apartFromOutage(store, place);
    } catch (CheckedRead.Unreadable _) {
      return null;
    }
  }

  /** Also true if its size cannot be read, as only a read tells a bad object from an outage. */
  public boolean mayExceed(String key, long bytes) {
    try {
      for (String place : placesOf(key)) {
        Long size = store.size(place);
        if (size != null) {
          return size > bytes;
        }
      }
      return false;
    } catch (IOException | RuntimeException _) {
      return true;
    }
  }

  boolean has(String key) throws IOException {
    return store.has(key);
  }

  List<String> keysUnder(String prefix) throws IOException {
    return Lists.transform(store.list(prefix), ObjectStore.Listed::key);
  }

  /**
   * The keys that lack an object with that digest. It takes a store that no pool has used, which
   * then serves no task until it is {@link #filled}.
   */
  public List<String> missing(String original, Map<String, String> digestsByKey)
      throws IOException {
    requireOwn(original);
    Set<String> found = ConcurrentHashMap.newKeySet();
    Parallel.forEach(
        List.copyOf(digestsByKey.entrySet()),
        object -> {
          for (String place : placesOf(object.getKey())) {
            byte[] bytes = readable(place);
            if (bytes != null && FileSets.digest(bytes).equals(object.getValue())) {
              found.add(object.getKey());
            }
          }
        });
    return digestsByKey.keySet().stream().filter(key -> !found.contains(key)).toList();
  }

  public void put(String original, Map<String, byte[]> objects) throws IOException {
    objects.forEach(
        (key, bytes) -> {
          if (!fits(key, bytes)) {
            throw ApiException.invalid("key: the body's SHA-256 is " + FileSets.digest(bytes));
          }
        });
    requireOwn(original);
    Parallel.forEach(
        List.copyOf(objects.entrySet()),
        object -> store.put(placesOf(object.getKey()).getLast(), object.getValue()));
  }

  /** Only now may peers take an object that the store lacks for lost. */
  public void filled(String original) throws IOException {
    requireOwn(original);
    endFilling();
  }

  /** Does nothing unless a restore is filling the store for this pool. */
  public void endFilling() throws IOException {
    String self = pool.id();
    if (self != null && (ObjectStore.FILLING + self).equals(owner())) {
      store.put(ObjectStore.MARK, self.getBytes(UTF_8));
    }
  }

  /** The store of the pool that the backup is of will do, as the operator is to hand it over. */
  private void requireOwn(String original) throws IOException {
    String owner = owner();
    if (original.equals(owner)) {
      return;
    }
    String self = pool.id();
    if (self == null) {
      throw new IOException("this peer is in no pool yet");
    }
    String filling = ObjectStore.FILLING + self;
    if (owner == null) {
      store.put(ObjectStore.MARK, filling.getBytes(UTF_8));
    } else if (!owner.equals(self) && !owner.equals(filling)) {
      throw new ApiException(ApiError.Code.CONFLICT, "the file store " + ofOther(owner, self));
    }
  }

  /** What is to be done with a store that has another pool's mark. */
  static String ofOther(String owner, String self) {
    return owner.startsWith(ObjectStore.FILLING)
        ? "was being filled for the pool %s; give this pool a store of its own, or, if that one is gone for good, empty the store"
            .formatted(owner.substring(ObjectStore.FILLING.length()))
        : "belongs to the pool %s; give this pool a store of its own, or, if that one is gone for good, put %s in the store's object `%s`"
            .formatted(owner, self, ObjectStore.MARK);
  }

  private @Nullable String owner() throws IOException {
    byte[] mark = store.get(ObjectStore.MARK);
    return mark == null ? null : new String(mark, UTF_8).strip();
  }

  private static List<String> placesOf(String key) {
    return key.contains("/output/") ? List.of(key, key + ObjectKeys.EXTRA) : List.of(key);
  }
}
