package dev.allot.filestore;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Task;
import dev.allot.env.Credential;
import dev.allot.env.Runner;
import dev.allot.exec.config.EndedStream;
import dev.allot.exec.output.HeldOutput;
import dev.allot.log.Log;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Has a stable peer hold the output that the file store has not taken, so that it is never on one
 * disk alone. See journal/second-copies-of-output.md.
 */
public final class SecondCopies implements OutputCopies.Writer {
  /** A stream's head and its ring, which a gap and the ring's wrap may part. */
  private static final int MOST_PIECES = 12;

  private final FileCall.Line line;
  private final HeldOutput held;
  private final PoolFacts pool;
  private final Log log;
  private volatile boolean leaving;

  public SecondCopies(FileCall.Line line, HeldOutput held, PoolFacts pool, Log log) {
    this.line = line;
    this.held = held;
    this.pool = pool;
    this.log = log;
  }

  public OutputCopies start(Path notes, boolean mayVanish) throws IOException {
    return OutputCopies.start(this, notes, pool, mayVanish, log);
  }

  /** A run that is recovered or orphaned may end while this peer has no view. */
  @Override
  public boolean exists() {
    View view = pool.view();
    return view == null
        || (view.level() >= 8 && view.roster().stable().stream().anyMatch(this::isOther));
  }

  private boolean isOther(Member peer) {
    return !peer.id().toString().equals(pool.self());
  }

  @Override
  public boolean serves() {
    View view = pool.view();
    return view != null
        && view.roster().stable().stream().filter(Member::sound).anyMatch(this::isOther);
  }

  @Override
  public List<EndedStream> leave() throws IOException {
    leaving = true;
    return held.all();
  }

  @Override
  public String hindrance(EndedStream stream, boolean lacksRoom) {
    return "no other stable peer " + (lacksRoom ? "has room for them" : "takes them");
  }

  @Override
  public OutputCopies.Try write(EndedStream stream, EndedStream.Source source) {
    List<Runner.Output> pieces = source.piecesOf(stream.lane(), stream.file()).toList();
    if (pieces.isEmpty()) {
      return OutputCopies.Try.GONE;
    }
    try {
      FileCall.Result result = line.call(new FileCall.HoldOutput(stream, pieces));
      return result.hitch() == null ? OutputCopies.Try.STORED : OutputCopies.Try.NO_ROOM_IN_LANE;
    } catch (IOException | ApiException e) {
      log.sayRarely("second copy", "a task's output is only on this peer: " + e.getMessage());
      return e instanceof ApiException refusal
              && List.of(ApiError.Code.NOT_FOUND, ApiError.Code.FORBIDDEN)
                  .contains(refusal.error().code())
          ? OutputCopies.Try.GONE
          : OutputCopies.Try.REFUSED;
    }
  }

  /** A stable peer's answer. Throws {@link ApiException} to refuse. */
  public FileCall.Result hold(Credential sender, FileCall.HoldOutput call) {
    EndedStream stream = call.stream();
    Task task = pool.task(stream.taskId());
    if (!FileDesk.ranOn(pool, sender, task, stream.attempt())
        || stream.startedAtMs() == null
        || call.pieces().isEmpty()
        || call.pieces().size() > MOST_PIECES) {
      throw new ApiException(ApiError.Code.FORBIDDEN, "that is no output of this worker's");
    }
    try {
      // A drain that begins meanwhile may have missed it.
      if (held.hold(task.lane(), stream, requireNonNull(stream.startedAtMs()), call.pieces())
          && !leaving) {
        return FileCall.Result.DONE;
      }
    } catch (IOException e) {
      log.sayRarely("held output", "cannot hold a copy of output for another peer: " + e);
    }
    return FileCall.Result.failed(FileCall.Hitch.AWAY, "this stable peer holds no more output");
  }
}
