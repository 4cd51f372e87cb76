package dev.allot.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.BackupObject;
import dev.allot.api.FileRules;
import dev.allot.files.FileSets;
import dev.allot.files.Parallel;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies the objects that a backup's rows name, and those that these name in turn. */
final class ObjectSaver {
  static final String OBJECTS = "/v1/backup/objects";

  /** A peer answers within a minute. */
  static final Duration HOLD = Duration.ofMinutes(2);

  private static final int MOST_NAMED = 20;

  /** Where they go. It is called from several threads. */
  interface Sink {
    /** One that an earlier backup has left. */
    byte @Nullable [] get(String digest) throws IOException;

    void put(String digest, byte[] bytes) throws IOException;
  }

  private final Failover failover;
  private final Sink sink;
  private final Map<BackupObject.Need, Set<String>> due = new EnumMap<>(BackupObject.Need.class);

  /** By key. */
  final SortedMap<String, String> digests = new ConcurrentSkipListMap<>();

  /** The keys of those that were wanted, and could not be had. */
  final Set<String> leftOut = new ConcurrentSkipListSet<>();

  ObjectSaver(Failover failover, Sink sink) {
    this.failover = failover;
    this.sink = sink;
  }

  void add(BackupObject object) {
    due.computeIfAbsent(object.need(), _ -> new HashSet<>()).add(object.key());
  }

  /** Throws if a required one is missing, unless it is to skip those. */
  void copyAll(boolean skipsLost) throws IOException {
    for (var each : due.entrySet()) {
      Set<String> missing = copy(each.getValue());
      if (each.getKey() == BackupObject.Need.REQUIRED && !skipsLost && !missing.isEmpty()) {
        throw new ApiException(
            ApiError.Code.NOT_FOUND,
            "no backup was made, as the file store has lost or damaged %d of its objects: %s%s. Send their files again, put them back with `allot restore --only-files`, or give --skip-lost to save the rest"
                .formatted(
                    missing.size(),
                    String.join(", ", missing.stream().limit(MOST_NAMED).toList()),
                    missing.size() > MOST_NAMED ? ", and more" : ""));
      }
      if (each.getKey() != BackupObject.Need.OPTIONAL) {
        leftOut.addAll(missing);
      }
    }
  }

  /** Returns the keys that are missing. */
  private Set<String> copy(Set<String> keys) throws IOException {
    Set<String> missing = new ConcurrentSkipListSet<>();
    Set<String> named = ConcurrentHashMap.newKeySet();
    Parallel.forEach(
        keys.stream().filter(key -> !digests.containsKey(key)).toList(),
        key -> {
          byte[] bytes = copy(key);
          if (bytes != null) {
            namedBy(key, bytes).forEach(named::add);
            return;
          }
          // A resend may have given a lost set another with the same content.
          byte[] standIn =
              key.contains("/sets/") ? copy(laneOf(key) + "stand-ins/" + digestIn(key)) : null;
          if (standIn != null) {
            named.add(keyOf(key, "sets", new String(standIn, UTF_8)));
          } else {
            missing.add(key);
          }
        });
    named.removeAll(keys);
    if (!named.isEmpty()) {
      missing.addAll(copy(named));
    }
    return missing;
  }

  private byte @Nullable [] copy(String key) throws IOException {
    String named = digestIn(key);
    byte[] bytes = named == null ? null : sink.get(named);
    if (bytes != null) {
      digests.put(key, named);
      return bytes;
    }
    try {
      bytes = failover.send(Call.get(OBJECTS).with("key", key).taking(HOLD)).bytes();
    } catch (ApiException e) {
      if (e.error().code() != ApiError.Code.NOT_FOUND) {
        throw e;
      }
      // A peer that does not know the call has not said that the object is missing.
      if (!e.error().message().startsWith("key:")) {
        throw oldPeer();
      }
      return null;
    }
    String digest = bytes == null ? null : FileSets.digest(bytes);
    if (bytes == null || digest == null || (named != null && !named.equals(digest))) {
      throw new IOException(key + " was damaged on its way from the pool");
    }
    sink.put(digest, bytes);
    digests.put(key, digest);
    return bytes;
  }

  static ApiException oldPeer() {
    return ApiException.invalid(
        "a peer of 0.8.0 cannot give a backup its files; give only the URLs of upgraded peers, or --without-files");
  }

  /** The digest of the object, if its key tells it. */
  private static @Nullable String digestIn(String key) {
    String end = key.substring(Math.max(0, key.length() - 64));
    return FileRules.isDigest(end) && !key.contains("/stand-ins/") ? end : null;
  }

  private static Stream<String> namedBy(String key, byte[] object) throws IOException {
    if (key.contains("/sets/")) {
      return FileSets.read(object).pieces().keySet().stream()
          .map(piece -> keyOf(key, "pieces", piece));
    }
    return key.contains("/pins/")
        ? PeerReply.JSON.readTree(object).findValuesAsText("set").stream()
            .map(set -> keyOf(key, "sets", set))
        : Stream.empty();
  }

  private static String keyOf(String inSameLane, String kind, String digest) {
    return laneOf(inSameLane) + kind + "/" + digest.substring(0, 2) + "/" + digest;
  }

  private static String laneOf(String key) {
    return key.substring(0, key.indexOf('/', key.indexOf('/') + 1) + 1);
  }
}
