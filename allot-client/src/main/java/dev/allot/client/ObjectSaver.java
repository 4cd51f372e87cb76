package dev.allot.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.BackupObject;
import dev.allot.api.BackupObject.Need;
import dev.allot.api.FileRules;
import dev.allot.files.FileSets;
import dev.allot.files.Parallel;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Copies the objects that a backup's rows name, and those that these name in turn. Their keys wait
 * on the disk, so its memory does not grow with the pool.
 */
final class ObjectSaver implements Closeable {
  static final String OBJECTS = "/v1/backup/objects";

  /** A peer answers within a minute. */
  static final Duration HOLD = Duration.ofMinutes(2);

  private static final List<Need> NEEDS = List.of(Need.REQUIRED, Need.WANTED, Need.OPTIONAL);
  private static final Pattern OUTPUT = Pattern.compile("/output/([^.]+)");
  private static final int MOST_NAMED = 20;
  private static final int KEYS_PER_CALL = 100;
  private static final int KEYS_AT_ONCE = 48 * KEYS_PER_CALL;
  private static final int LONG_LISTS_AT_ONCE = 2;

  /** A stand-in may have one of its own, and two may name each other. */
  private static final int MOST_ROUNDS_OF_SETS = 8;

  /** Where they go. It is called from several threads. */
  interface Sink {
    /** One that an earlier backup has left. */
    byte @Nullable [] get(String digest) throws IOException;

    void put(String digest, byte[] bytes) throws IOException;
  }

  private final Failover failover;
  private final Sink sink;

  // A line has a key, a blank and the place of its need among the NEEDS.
  private final SortedSpool pins;
  private final SortedSpool sets;
  private final SortedSpool leaves;

  /** A line has a key, a blank and its digest. */
  private final SortedSpool saved;

  private final Misses misses;
  private final Semaphore longLists = new Semaphore(LONG_LISTS_AT_ONCE);
  private final List<String> firstLacking = new ArrayList<>();
  private long lacking;
  private volatile boolean readsMany = true;

  ObjectSaver(Failover failover, Sink sink, Path scratch, @Nullable Path earlier)
      throws IOException {
    this.failover = failover;
    this.sink = sink;
    pins = new SortedSpool(scratch);
    sets = new SortedSpool(scratch);
    leaves = new SortedSpool(scratch);
    saved = new SortedSpool(scratch);
    misses = new Misses(scratch, earlier);
  }

  void add(BackupObject object) throws IOException {
    String key = object.key();
    (isPin(key) ? pins : isSet(key) ? sets : leaves).add(key + " " + NEEDS.indexOf(object.need()));
  }

  void copyAll() throws IOException {
    var _ = copy(pins, false);
    int round = 1;
    while (copy(sets, round < MOST_ROUNDS_OF_SETS)) {
      round++;
    }
    var _ = copy(leaves, false);
  }

  /** Writes {@link BackupFile#OBJECTS}, and returns its number of lines. */
  long list(OutputStream out) throws IOException {
    SortedSpool.Lines lines = saved.drain();
    long count = 0;
    for (String line; (line = lines.next()) != null; count++) {
      String key = keyIn(line);
      out.write((line.substring(key.length() + 1) + " " + key + "\n").getBytes(UTF_8));
    }
    out.flush();
    return count;
  }

  /** Null if it has all that was wanted. */
  synchronized BackupFile.@Nullable Gap gap(boolean allowed) {
    return lacking == 0
        ? null
        : new BackupFile.Gap(lacking, firstLacking.stream().sorted().toList(), allowed);
  }

  /** False if none was due. */
  private boolean copy(SortedSpool due, boolean takesStandIns) throws IOException {
    SortedSpool.Lines lines = due.drain();
    String last = "";
    for (List<String> some; (some = lines.next(KEYS_AT_ONCE)) != null; ) {
      List<BackupObject> objects = new ArrayList<>();
      for (String line : some) {
        // The greatest need comes first.
        if (!keyIn(line).equals(last)) {
          last = keyIn(line);
          int need = Integer.parseInt(line.substring(last.length() + 1));
          objects.add(new BackupObject(last, NEEDS.get(need)));
        }
      }
      Queue<BackupObject> rest = new ConcurrentLinkedQueue<>();
      Parallel.forEach(
          objects.stream().gather(Gatherers.windowFixed(KEYS_PER_CALL)).toList(),
          batch -> rest.addAll(copySmall(batch)));
      Parallel.forEach(List.copyOf(rest), object -> copyAlone(object, takesStandIns));
    }
    misses.settle(
        (object, isGap, bytes) -> {
          if (bytes != null) {
            keep(object, bytes);
          } else if (isGap) {
            lack(object.key());
          }
        });
    return !last.isEmpty();
  }

  /** Returns those that must be asked for alone. */
  private List<BackupObject> copySmall(List<BackupObject> objects) throws IOException {
    List<BackupObject> asked = new ArrayList<>();
    for (BackupObject object : objects) {
      if (!inTurn(object, () -> takeFromSink(object))) {
        asked.add(object);
      }
    }
    JsonNode given = readMany(asked);
    List<BackupObject> rest = new ArrayList<>();
    for (BackupObject object : asked) {
      JsonNode bytes = given.path("objects").get(object.key());
      if (bytes != null) {
        keep(object, Base64.getDecoder().decode(bytes.asText()));
      } else if (isDropped(object, given)) {
        misses.add(object, false);
      } else {
        rest.add(object);
      }
    }
    return rest;
  }

  /** No later backup could get it, and the pool never said that it was stored. */
  private static boolean isDropped(BackupObject object, JsonNode given) {
    return object.need() != Need.REQUIRED
        && given.path("dropped").valueStream().anyMatch(key -> key.asText().equals(object.key()));
  }

  private JsonNode readMany(List<BackupObject> objects) {
    if (objects.isEmpty() || !readsMany) {
      return MissingNode.getInstance();
    }
    var keys = Map.of("keys", objects.stream().map(BackupObject::key).toList());
    PeerReply reply = unlessAbsent(Call.idempotentPost(OBJECTS + "/small", keys));
    // A peer of 0.9.0 lacks the call, and serves backups until the pool has been rolled.
    readsMany = reply != null;
    return reply == null ? MissingNode.getInstance() : reply.body();
  }

  private void copyAlone(BackupObject object, boolean takesStandIn) throws IOException {
    String key = object.key();
    if (inTurn(object, () -> fetch(object) != null)) {
      return;
    }
    // A resend may have given a lost set another with the same content.
    var standIn = new BackupObject(laneOf(key) + "stand-ins/" + digestIn(key), object.need());
    if (takesStandIn && fetch(standIn) != null) {
      return;
    }
    if (takesStandIn) {
      misses.add(standIn, false);
    }
    misses.add(object, object.need() != Need.OPTIONAL && !hasExpired(object));
  }

  /** No lease keeps the output on a peer, which drops it in time, and goes with its result. */
  private boolean hasExpired(BackupObject object) {
    Matcher output = OUTPUT.matcher(object.key());
    return output.find()
        && (isDropped(object, readMany(List.of(object)))
            || unlessAbsent(Call.get("/v1/tasks/" + output.group(1))) == null);
  }

  private synchronized void lack(String key) {
    if (lacking++ < MOST_NAMED) {
      firstLacking.add(key);
    }
  }

  private interface Try {
    boolean make() throws IOException;
  }

  /** A list of files may take far more of the heap than any other object. */
  private boolean inTurn(BackupObject object, Try work) throws IOException {
    int permits = isSet(object.key()) || isPin(object.key()) ? 1 : 0;
    longLists.acquireUninterruptibly(permits);
    try {
      return work.make();
    } finally {
      longLists.release(permits);
    }
  }

  private boolean takeFromSink(BackupObject object) throws IOException {
    String digest = digestIn(object.key());
    byte[] bytes = digest == null ? null : sink.get(digest);
    if (bytes != null) {
      note(object, requireNonNull(digest), bytes);
    }
    return bytes != null;
  }

  private byte @Nullable [] fetch(BackupObject object) throws IOException {
    PeerReply reply = unlessAbsent(Call.get(OBJECTS).with("key", object.key()));
    byte[] bytes = reply == null ? null : requireNonNullElse(reply.bytes(), new byte[0]);
    if (bytes != null) {
      keep(object, bytes);
    }
    return bytes;
  }

  private @Nullable PeerReply unlessAbsent(Call call) {
    try {
      return failover.send(call.taking(HOLD));
    } catch (ApiException e) {
      if (e.error().code() != ApiError.Code.NOT_FOUND) {
        throw e;
      }
      return null;
    }
  }

  private void keep(BackupObject object, byte[] bytes) throws IOException {
    String named = digestIn(object.key());
    String digest = FileSets.digest(bytes);
    if (bytes.length == 0 || (named != null && !named.equals(digest))) {
      throw new IOException(object.key() + " was damaged on its way from the pool");
    }
    sink.put(digest, bytes);
    note(object, digest, bytes);
  }

  private void note(BackupObject object, String digest, byte[] bytes) throws IOException {
    String key = object.key();
    saved.add(key + " " + digest);
    if (key.contains("/stand-ins/")) {
      add(new BackupObject(keyOf(key, "sets", new String(bytes, UTF_8)), object.need()));
    }
    if (!isSet(key) && !isPin(key)) {
      return;
    }
    // As a tree, a list would take many times its size.
    try (JsonParser json = PeerReply.JSON.createParser(bytes)) {
      for (JsonToken token; (token = json.nextToken()) != null; ) {
        var around = json.getParsingContext();
        if (token != JsonToken.VALUE_STRING) {
          continue;
        }
        if (isPin(key) && "set".equals(around.getCurrentName())) {
          add(new BackupObject(keyOf(key, "sets", json.getText()), object.need()));
        } else if (around.inArray() && "pieces".equals(around.getParent().getCurrentName())) {
          add(new BackupObject(keyOf(key, "pieces", json.getText()), object.need()));
        }
      }
    }
  }

  private static boolean isSet(String key) {
    return key.contains("/sets/");
  }

  private static boolean isPin(String key) {
    return key.contains("/pins/");
  }

  private static String keyIn(String line) {
    return line.substring(0, line.indexOf(' '));
  }

  /** The digest of the object, if its key tells it. */
  private static @Nullable String digestIn(String key) {
    String end = key.substring(Math.max(0, key.length() - 64));
    return FileRules.isDigest(end) && !key.contains("/stand-ins/") ? end : null;
  }

  private static String keyOf(String inSameLane, String kind, String digest) {
    return laneOf(inSameLane) + kind + "/" + digest.substring(0, 2) + "/" + digest;
  }

  private static String laneOf(String key) {
    return key.substring(0, key.indexOf('/', key.indexOf('/') + 1) + 1);
  }

  @Override
  public void close() throws IOException {
    for (Closeable spool : List.of(pins, sets, leaves, saved, misses)) {
      spool.close();
    }
  }
}
