package dev.allot.filestore;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.exec.config.EndedStream;
import dev.allot.log.Log;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Has a stable peer hold the output that the file store has not taken, so that it is never on one
 * disk alone. A drain hands over all else in the same way. See journal/second-copies-of-output.md.
 */
public record SecondCopies(FileCall.Line line, PoolFacts pool, Log log)
    implements OutputCopies.Writer {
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
  public String hindrance(EndedStream stream, boolean lacksRoom) {
    return "no other stable peer " + (lacksRoom ? "has room for them" : "takes them");
  }

  @Override
  public OutputCopies.Try write(EndedStream stream, EndedStream.Source source) {
    try {
      // Most of what a drain finds is safe already.
      if (stream.isHandedOver() && send(stream, List.of()).words().isEmpty()) {
        return OutputCopies.Try.GONE;
      }
      List<Runner.Output> pieces = source.piecesOf(stream.lane(), stream.file()).toList();
      return pieces.isEmpty()
          ? OutputCopies.Try.GONE
          : send(stream, pieces).hitch() == null
              ? OutputCopies.Try.STORED
              : OutputCopies.Try.NO_ROOM_IN_LANE;
    } catch (IOException | ApiException e) {
      log.sayRarely("second copy", "a task's output is only on this peer: " + e.getMessage());
      return e instanceof ApiException refusal
              && List.of(ApiError.Code.NOT_FOUND, ApiError.Code.FORBIDDEN)
                  .contains(refusal.error().code())
          ? OutputCopies.Try.GONE
          : OutputCopies.Try.REFUSED;
    }
  }

  private FileCall.Result send(EndedStream stream, List<Runner.Output> pieces) throws IOException {
    var self = PeerId.parse(pool.self());
    return line.call(new FileCall.HoldOutput(self, stream, pieces));
  }
}
