package dev.allot.filestore;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.LongOutput;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.env.Credential;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.env.TaskName;
import dev.allot.exec.config.EndedStream;
import dev.allot.exec.output.HeldOutput;
import dev.allot.log.Log;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stable peer's answers to other peers' {@link SecondCopies}. It blocks. */
public record CopyHolder(HeldOutput held, @Nullable StoredOutput store, PoolFacts pool, Log log) {
  /** A stream's head and its ring, which a gap and the ring's wrap may part. */
  private static final int MOST_PIECES = 12;

  /** Throws {@link ApiException} to refuse. */
  public FileCall.Result serve(Credential sender, FileCall.HoldOutput call) {
    EndedStream stream = call.stream();
    int attempt = stream.attempt();
    Task task = pool.task(stream.taskId());
    if (!FileDesk.ranOn(pool, sender, task, attempt) || call.pieces().size() > MOST_PIECES) {
      throw new ApiException(ApiError.Code.FORBIDDEN, "that is no output of this worker's");
    }
    Long listed = task.startOf(attempt);
    // An attempt that is lost, as with a worker that stops, is dated by its grant.
    Long dated = listed == null && attempt == task.attempts() ? task.startedAtMs() : listed;
    long start =
        requireNonNullElse(stream.startedAtMs(), requireNonNullElse(dated, TaskName.UNLISTED));
    // It may be of a run that a restore has forgotten, or of a further machine.
    boolean ranThere = ranOnDiskOf(call.sender().toString(), task, attempt);
    boolean isOfTask = stream.startedAtMs() == null ? ranThere : listed == null || listed == start;
    if (stream.isHandedOver() && (!isOfTask || isSafe(task, stream))) {
      return FileCall.Result.DONE;
    }
    if (!ranThere && ranOnDiskOf(pool.self(), task, attempt)) {
      return FileCall.Result.failed(FileCall.Hitch.AWAY, "this stable peer has the first copy");
    }
    if (call.pieces().isEmpty()) {
      return FileCall.Result.of(List.of("wanted"));
    }
    try {
      if (stream.mayRunAgain() && ranThere && dated != null) {
        var _ = held.hold(task.lane(), stream, dated, call.pieces());
      }
      if ((stream.isHandedOver() && stores(task, stream, start, call.pieces()))
          || held.hold(task.lane(), stream, start, call.pieces())) {
        return FileCall.Result.DONE;
      }
    } catch (IOException e) {
      log.sayRarely("held output", "cannot hold a copy of output for another peer: " + e);
    }
    return FileCall.Result.failed(FileCall.Hitch.AWAY, "this stable peer holds no more output");
  }

  private static boolean ranOnDiskOf(String peer, Task task, int attempt) {
    String ranOn = task.peerOf(attempt);
    return ranOn != null && PeerId.parse(peer).mayShareDiskWith(PeerId.parse(ranOn));
  }

  private boolean isSafe(Task task, EndedStream stream) {
    Result result = resultOf(task, stream);
    Output tail =
        result == null || result.exitCode() == null ? null : result.output(stream.stream(), 0);
    LongOutput named = result == null ? null : result.longOutput(stream.stream());
    try {
      return (tail != null && tail.offset() == 0)
          || (named != null && named.place() == LongOutput.Place.STORE)
          || (store != null
              && store.serves()
              && store.read(task, OutputQuery.of(stream.attempt(), stream.stream(), 0)) != null);
    } catch (IOException _) {
      return false;
    }
  }

  private boolean stores(Task task, EndedStream stream, long start, List<Runner.Output> pieces) {
    Result result = resultOf(task, stream);
    LongOutput named = result == null ? null : result.longOutput(stream.stream());
    try {
      List<Long> lanes = pool.lanesSentTo(task.lane());
      if (store == null || !store.serves() || lanes.isEmpty()) {
        return false;
      }
      var known =
          new EndedStream(
              lanes.getLast(),
              task.lane(),
              task.id(),
              task.acceptedAtMs(),
              stream.attempt(),
              stream.stream(),
              stream.file(),
              0,
              named == null ? null : named.digest(),
              false,
              start);
      String peer = String.valueOf(task.peerOf(stream.attempt()));
      return store.write(known, pool.lane(known.laneId()), pieces, peer, true);
    } catch (IOException | ApiException _) {
      // The store is away, or the lane is full.
      return false;
    }
  }

  private static @Nullable Result resultOf(Task task, EndedStream stream) {
    return stream.attempt() == task.attempts() ? task.result() : null;
  }
}
