package dev.allot.filestore;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.allot.api.JobInput;
import dev.allot.api.Since;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.exec.config.EndedStream;
import dev.allot.exec.config.FileSupply;
import dev.allot.files.Collected;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a worker that has no key to the file store asks of a stable peer. */
@Since(7)
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public sealed interface FileCall {
  /** Makes a call, and waits. A refusal is an {@link ApiException}. */
  interface Line {
    Result call(FileCall call) throws IOException;
  }

  /** On whose behalf the worker asks. {@code after} is as in its launch. */
  @Since(7)
  record ForAttempt(String task, int attempt, long lane, List<String> after) {
    static ForAttempt of(Runner.Launch launch) {
      return new ForAttempt(launch.taskId(), launch.attempt(), launch.laneId(), launch.after());
    }
  }

  /** Asks whether the store serves. */
  @Since(7)
  record ProbeStore() implements FileCall {}

  /** What the job has collected that is at this place among the task's inputs. */
  @Since(7)
  record ListInput(ForAttempt of, int place) implements FileCall {
    static ListInput of(Runner.Launch launch, JobInput input) {
      int place = requireNonNull(launch.process().files()).inputs().indexOf(input);
      return new ListInput(ForAttempt.of(launch), place);
    }
  }

  @Since(7)
  record SizeOfSet(ForAttempt of, String set) implements FileCall {}

  @Since(7)
  record FindStandIn(ForAttempt of, String set) implements FileCall {}

  @Since(7)
  record GetSet(ForAttempt of, String set) implements FileCall {}

  @Since(7)
  record GetPiece(ForAttempt of, String set, String piece) implements FileCall {}

  @Since(7)
  record PutSet(ForAttempt of, String set, byte[] json) implements FileCall {}

  @Since(7)
  record PutPiece(ForAttempt of, String piece, byte[] bytes) implements FileCall {}

  @Since(7)
  record PutOutput(EndedStream stream, List<Runner.Output> pieces) implements FileCall {}

  /**
   * Any peer may ask this, of output that the store has not taken. With no pieces, it asks whether
   * they are wanted, and the answer has a word if so.
   */
  @Since(8)
  record HoldOutput(PeerId sender, EndedStream stream, List<Runner.Output> pieces)
      implements FileCall {}

  /** The failures that a worker treats apart. */
  @Since(7)
  enum Hitch {
    AWAY,
    NOT_YET,
    EXPIRED
  }

  /** Each call fills the parts that it needs. With a hitch, {@code words} has the cause. */
  @Since(7)
  record Result(
      @Nullable Hitch hitch,
      byte[] bytes,
      long size,
      List<String> words,
      List<Collected> collected) {
    static final Result DONE = of(List.of());

    static Result of(byte[] bytes) {
      return new Result(null, bytes, bytes.length, List.of(), List.of());
    }

    static Result of(List<String> words) {
      return new Result(null, new byte[0], 0, words, List.of());
    }

    /** Throws what the hitch stands for. */
    static Result of(Line line, FileCall call) throws IOException {
      Result result;
      try {
        result = line.call(call);
      } catch (IOException e) {
        throw Thread.currentThread().isInterrupted()
            ? e
            : new FileSupply.Away("no stable peer serves it: " + e.getMessage());
      }
      if (result.hitch == null) {
        return result;
      }
      String cause = result.words.getFirst();
      throw switch (result.hitch) {
        case NOT_YET -> new FileSupply.NotYet(cause);
        case EXPIRED -> new JobOutputs.Expired(cause);
        case AWAY -> new FileSupply.Away(cause);
      };
    }

    public static Result failed(Hitch hitch, String cause) {
      return new Result(hitch, new byte[0], 0, List.of(cause), List.of());
    }
  }
}
