package dev.allot.exec.config;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.allot.api.Output;
import dev.allot.api.Since;
import dev.allot.env.Runner;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One stream of an ended attempt, which this peer keeps in a file.
 *
 * @param bytes how many were printed
 * @param digest that of the bytes which are kept; null if the stream is short, or its file is not
 *     whole
 * @param mayRunAgain whether its attempt may give no result
 * @param startedAtMs as its attempt's outcome says, which names the run
 */
@Since(7)
public record EndedStream(
    long laneId,
    String lane,
    String taskId,
    long acceptedAtMs,
    int attempt,
    Output.Stream stream,
    String file,
    long bytes,
    @Nullable String digest,
    boolean mayRunAgain,
    @Since(8) @Nullable Long startedAtMs) {

  /** For a file that a draining peer finds, of which it knows only name and size. */
  public static EndedStream handedOver(
      String taskId,
      int attempt,
      Output.Stream stream,
      String file,
      long bytes,
      @Nullable Long startedAtMs) {
    return new EndedStream(
        0, "", taskId, 0, attempt, stream, file, bytes, null, false, startedAtMs);
  }

  @JsonIgnore
  public boolean isHandedOver() {
    return lane.isEmpty();
  }

  /** For an attempt that has given the result after all, and needs no copy under its number. */
  public EndedStream asResult() {
    return with(false, startedAtMs);
  }

  /** As a pool of that level may send and store it. */
  public EndedStream atLevel(int level) {
    return level >= 8 ? this : with(mayRunAgain, null);
  }

  private EndedStream with(boolean again, @Nullable Long start) {
    return new EndedStream(
        laneId, lane, taskId, acceptedAtMs, attempt, stream, file, bytes, digest, again, start);
  }

  /** Reads the files of ended streams. */
  public interface Source {
    /** Null if the file is gone, or has nothing from that offset on. */
    Runner.@Nullable Output read(String lane, String file, long offset);

    /** Each is read as it is needed. The last says {@code ended} only if the file is whole. */
    default Stream<Runner.Output> piecesOf(String lane, String file) {
      return Stream.iterate(
          read(lane, file, 0),
          Objects::nonNull,
          piece -> piece.ended() ? null : read(lane, file, piece.offset() + piece.bytes().length));
    }

    /** Null unless the file is whole. */
    default @Nullable String digestOf(String lane, String file) {
      Hasher hasher = Hashing.sha256().newHasher();
      boolean ended = false;
      for (var pieces = piecesOf(lane, file).iterator(); pieces.hasNext(); ) {
        Runner.Output piece = pieces.next();
        hasher.putBytes(piece.bytes());
        ended = piece.ended();
      }
      return ended ? hasher.hash().toString() : null;
    }
  }
}
