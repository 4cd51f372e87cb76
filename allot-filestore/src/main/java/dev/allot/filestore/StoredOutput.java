package dev.allot.filestore;

import static dev.allot.api.OutputQuery.PIECE_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import dev.allot.api.ApiException;
import dev.allot.api.LongOutput;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Result;
import dev.allot.api.Since;
import dev.allot.api.Task;
import dev.allot.codec.Codec;
import dev.allot.env.Runner;
import dev.allot.exec.config.EndedStream;
import dev.allot.exec.output.OutputFile;
import dev.allot.files.FileSets;
import dev.allot.lane.FileLane;
import dev.allot.log.Log;
import dev.allot.task.TaskId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies of tasks' output in the store, which outlive the peers that made them. A result names its
 * copy by digest. An attempt that may give no result has an object under its number too.
 */
public final class StoredOutput implements OutputCopies.Writer {
  private static final int DIGEST_CHARS = 64;

  /**
   * An attempt's object is the digest of this record, and then the record.
   *
   * @param whole names the object that has the bytes, in place of the pieces
   * @param startedAtMs names the run, which an adoption does not change
   */
  record Copy(
      List<Runner.Output> pieces,
      @Since(6) @Nullable String peer,
      @Since(7) @Nullable LongOutput whole,
      @Since(8) @Nullable Long startedAtMs) {
    /**
     * A restored pool gives out attempts again, so the copy may be of a run that it has forgotten.
     * Another peer shows that only if the task is from before the era, as an adoption changes it
     * too.
     */
    boolean isOf(Task task, int attempt, Output.Stream stream, long present) {
      Result result = attempt == task.attempts() ? task.result() : null;
      String ranOn = task.peerOf(attempt);
      TaskId id = TaskId.parse(task.id());
      boolean wentBack = id == null || id.ref().queue() < present;
      if (wentBack
          && peer != null
          && ranOn != null
          && !peer.equals(ranOn)
          && !(startedAtMs != null && startedAtMs.equals(task.startOf(attempt)))) {
        return false;
      }
      Output tail = result == null || result.exitCode() == null ? null : result.output(stream, 0);
      return tail == null || pieces.isEmpty() || endsWith(tail);
    }

    private boolean endsWith(Output tail) {
      byte[] own = pieces.getLast().bytes();
      byte[] other = tail.bytes();
      int shared = Math.min(own.length, other.length);
      return pieces.getLast().offset() + own.length == tail.end()
          && Arrays.equals(
              own, own.length - shared, own.length, other, other.length - shared, other.length);
    }
  }

  private interface Getter {
    byte @Nullable [] get(String key) throws IOException;
  }

  private final WatchedStore store;
  private final Quotas quotas;
  private final PoolFacts pool;
  private final Log log;
  private final boolean mayVanish;
  private volatile boolean leaving;

  /** Objects that have passed their check. A reader asks for a stream in several pieces. */
  private final Cache<String, Copy> lately =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(8).softValues().build();

  StoredOutput(WatchedStore store, Quotas quotas, PoolFacts pool, boolean mayVanish, Log log) {
    this.mayVanish = mayVanish;
    this.store = store;
    this.quotas = quotas;
    this.pool = pool;
    this.log = log;
  }

  /** Its copies then use whole quotas, as a worker's do, since its disk is about to go too. */
  @Override
  public boolean leave() {
    leaving = pool.hasFileStore();
    return leaving;
  }

  @Override
  public boolean serves() {
    return pool.id() != null && (mayVanish || pool.hasFileStore()) && store.trouble() == null;
  }

  @Override
  public OutputCopies.Try write(EndedStream stream, EndedStream.Source source) {
    FileLane lane;
    try {
      lane = pool.lane(stream.laneId());
    } catch (IOException _) {
      return OutputCopies.Try.UNKNOWN_LANE;
    }
    try {
      store.confirm();
      List<Runner.Output> pieces = source.piecesOf(stream.lane(), stream.file()).toList();
      return write(stream, lane, pieces, pool.self(), mayVanish || leaving)
          ? OutputCopies.Try.STORED
          : OutputCopies.Try.GONE;
    } catch (IOException | ApiException e) {
      log.sayRarely("stored output", "a task's output is not in the file store: " + e.getMessage());
      return e instanceof ApiException
          ? OutputCopies.Try.NO_ROOM_IN_LANE
          : OutputCopies.Try.REFUSED;
    }
  }

  /**
   * Returns false unless the pieces are the stream. {@code onlyCopy} says that its peer may vanish.
   */
  boolean write(
      EndedStream stream, FileLane lane, List<Runner.Output> pieces, String peer, boolean onlyCopy)
      throws IOException {
    String digest = stream.digest();
    if (pieces.isEmpty() || (digest != null && !digest.equals(FileSets.digest(joined(pieces))))) {
      return false;
    }
    String task = new ObjectKeys(stream.laneId()).outputs(stream.taskId(), stream.acceptedAtMs());
    Long start = stream.atLevel(pool.level()).startedAtMs();
    var copy = new Copy(pieces, peer, null, start);
    if (digest != null) {
      put(lane, task + digest, joined(pieces), onlyCopy);
      if (!stream.mayRunAgain()) {
        return true;
      }
      copy =
          new Copy(
              List.of(),
              peer,
              new LongOutput(stream.bytes(), digest, LongOutput.Place.STORE),
              start);
    }
    byte[] record = Codec.PLAIN.encode(copy);
    put(
        lane,
        task + nameOf(stream.attempt(), stream.stream()),
        Bytes.concat(FileSets.digest(record).getBytes(UTF_8), record),
        onlyCopy);
    return true;
  }

  private void put(FileLane lane, String key, byte[] object, boolean onlyCopy) throws IOException {
    if (onlyCopy) {
      quotas.put(lane, key, object);
      return;
    }
    if (!quotas.takeOutputRoom(lane, object.length)) {
      throw ApiException.invalid("lane " + lane.path() + " has used its room for copies of output");
    }
    try {
      store.offer(key + ObjectKeys.EXTRA, object);
    } catch (IOException | RuntimeException e) {
      quotas.returnOutputRoom(lane, object.length);
      throw e;
    }
  }

  /**
   * Where the rest of a finished task's stream can be, best first. Empty if its result has it all.
   */
  public static List<String> keysOf(long lane, Task task, Output.Stream stream) {
    Result result = task.result();
    Output tail = result == null ? null : result.output(stream, 0);
    if (result == null || (tail != null && tail.offset() == 0)) {
      return List.of();
    }
    LongOutput whole = result.longOutput(stream);
    return Stream.of(whole == null ? null : whole.digest(), nameOf(task.attempts(), stream))
        .filter(Objects::nonNull)
        .flatMap(name -> keysOf(lane, task, name).stream())
        .toList();
  }

  private static List<String> keysOf(long lane, Task task, String name) {
    String key = new ObjectKeys(lane).outputs(task.id(), task.acceptedAtMs()) + name;
    return List.of(key, key + ObjectKeys.EXTRA);
  }

  static String nameOf(int attempt, Output.Stream stream) {
    return attempt + "." + stream.name().toLowerCase(Locale.ROOT);
  }

  /** What the store has from the query's offset on, or null. */
  public @Nullable Output read(Task task, OutputQuery query) throws IOException {
    int attempt = requireNonNullElse(query.attempt(), task.attempts());
    if (attempt < 1 || attempt > task.attempts()) {
      return null;
    }
    String file = query.stream() == Output.Stream.STDOUT ? task.stdoutFile() : task.stderrFile();
    for (long lane : pool.lanesSentTo(task.lane())) {
      for (Runner.Output piece : piecesOf(store::get, lane, task, attempt, query.stream())) {
        int from = Math.clamp(query.offset() - piece.offset(), 0, piece.bytes().length);
        if (from < piece.bytes().length || piece.ended()) {
          byte[] rest = Arrays.copyOfRange(piece.bytes(), from, piece.bytes().length);
          return new Output(attempt, piece.offset() + from, rest, piece.ended(), file);
        }
      }
    }
    return null;
  }

  /**
   * All of a stream, for a backup, which reads a store that takes no writes too. Empty if that has
   * none. It throws before it reads an object of over {@code mostBytes}.
   */
  public List<Output> readWhole(
      BackupStore backups, Task task, int attempt, Output.Stream stream, long mostBytes)
      throws IOException {
    Getter getter =
        key -> {
          if (mostBytes < Long.MAX_VALUE && backups.mayExceed(key, mostBytes)) {
            throw new IOException(key + " is too long");
          }
          return backups.readable(key);
        };
    for (long lane : attempt > task.attempts() ? List.<Long>of() : pool.lanesSentTo(task.lane())) {
      List<Runner.Output> pieces = piecesOf(getter, lane, task, attempt, stream);
      if (!pieces.isEmpty()) {
        return Lists.transform(
            pieces, each -> new Output(attempt, each.offset(), each.bytes(), each.ended(), null));
      }
    }
    return List.of();
  }

  private List<Runner.Output> piecesOf(
      Getter getter, long lane, Task task, int attempt, Output.Stream stream) throws IOException {
    Result result = attempt == task.attempts() ? task.result() : null;
    LongOutput named = result == null ? null : result.longOutput(stream);
    List<Runner.Output> pieces = named == null ? List.of() : piecesOf(getter, lane, task, named);
    if (!pieces.isEmpty()) {
      return pieces;
    }
    for (String key : keysOf(lane, task, nameOf(attempt, stream))) {
      Copy copy = copyAt(getter, key, StoredOutput::ofAttempt);
      if (copy != null && copy.isOf(task, attempt, stream, pool.era())) {
        pieces = copy.whole() == null ? copy.pieces() : piecesOf(getter, lane, task, copy.whole());
        if (named == null
            || named.digest() == null
            || named.digest().equals(FileSets.digest(joined(pieces)))) {
          return pieces;
        }
      }
      lately.invalidate(key);
    }
    return List.of();
  }

  private List<Runner.Output> piecesOf(Getter getter, long lane, Task task, LongOutput whole)
      throws IOException {
    String digest = whole.digest();
    for (String key : digest == null ? List.<String>of() : keysOf(lane, task, digest)) {
      Copy copy = copyAt(getter, key, stored -> ofDigest(whole, stored));
      if (copy != null && endOf(copy.pieces().getLast()) == whole.bytes()) {
        return copy.pieces();
      }
      lately.invalidate(key);
    }
    return List.of();
  }

  private @Nullable Copy copyAt(Getter getter, String key, Function<byte[], @Nullable Copy> check)
      throws IOException {
    Copy copy = lately.getIfPresent(key);
    byte[] stored = copy == null ? getter.get(key) : null;
    if (stored != null && (copy = check.apply(stored)) != null) {
      lately.put(key, copy);
    }
    return copy;
  }

  private static @Nullable Copy ofAttempt(byte[] stored) {
    if (stored.length <= DIGEST_CHARS) {
      return null;
    }
    byte[] record = Arrays.copyOfRange(stored, DIGEST_CHARS, stored.length);
    return FileSets.digest(record).equals(new String(stored, 0, DIGEST_CHARS, UTF_8))
        ? Codec.PLAIN.decode(record, Copy.class)
        : null;
  }

  /** The object is the stream's head and its ring, so what was cut lies between those. */
  private static @Nullable Copy ofDigest(LongOutput whole, byte[] kept) {
    long cut = whole.bytes() - kept.length;
    if (kept.length == 0 || cut < 0 || !FileSets.digest(kept).equals(whole.digest())) {
      return null;
    }
    List<Runner.Output> pieces = new ArrayList<>();
    for (int from = 0; from < kept.length; ) {
      long offset = from < OutputFile.HEAD_BYTES ? from : from + cut;
      int to = (int) Math.min(kept.length, from + PIECE_BYTES - offset % PIECE_BYTES);
      pieces.add(new Runner.Output(offset, Arrays.copyOfRange(kept, from, to), to == kept.length));
      from = to;
    }
    return new Copy(pieces, null, null, null);
  }

  /** For a backup: what the key of this digest, or else of this attempt, would hold. */
  public static byte[] objectOf(List<Output> stream, boolean byDigest) {
    List<Runner.Output> pieces =
        stream.stream()
            .map(each -> new Runner.Output(each.offset(), each.bytes(), each.ended()))
            .toList();
    if (byDigest) {
      return joined(pieces);
    }
    byte[] record = Codec.PLAIN.encode(new Copy(pieces, null, null, null));
    return Bytes.concat(FileSets.digest(record).getBytes(UTF_8), record);
  }

  private static byte[] joined(List<Runner.Output> pieces) {
    return Bytes.concat(pieces.stream().map(Runner.Output::bytes).toArray(byte[][]::new));
  }

  private static long endOf(Runner.Output piece) {
    return piece.offset() + piece.bytes().length;
  }
}
