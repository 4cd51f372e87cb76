package dev.allot.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;

/**
 * Where one stream of a task goes as it comes. A task may take several attempts, and bytes that
 * were written before that is known may be beyond recall.
 */
public interface OutputSink extends AutoCloseable {
  void write(byte[] bytes) throws IOException;

  /** What came so far was from an attempt that does not count. The next one's bytes follow. */
  default void restart(int attempt) throws IOException {}

  /** If not, an attempt is left unread once another has begun. */
  default boolean showsEveryAttempt() {
    return true;
  }

  /** Some bytes of an attempt that does not count are lost, and would have come here. */
  default void gap(int attempt, String cause) throws IOException {
    String line = "\nallot: output of attempt " + attempt + " is missing here: " + cause + "\n";
    write(line.getBytes(UTF_8));
  }

  /** The task has its result, and the bytes since the last restart are all of its stream. */
  default void finish() throws IOException {}

  /** Frees what the sink itself holds. The stream that it writes to stays open. */
  @Override
  default void close() throws IOException {}

  /** One attempt after another, as suits a log. */
  static OutputSink everyAttempt(OutputStream out) {
    return bytes -> {
      out.write(bytes);
      out.flush();
    };
  }

  /**
   * Holds the stream in a temporary file until the task has its result. It suits a task with
   * retries, whose failed attempts seldom print what the last one does.
   */
  static OutputSink lastAttempt(OutputStream out) throws IOException {
    return new SpoolingSink(out);
  }

  /**
   * One copy of the stream, as it comes. A new attempt must begin by printing what is written
   * already, or the sink fails.
   */
  static OutputSink oneCopy(OutputStream out) {
    return oneCopy(out, _ -> false);
  }

  /** As {@link #oneCopy(OutputStream)}, for a stream from which bytes can perhaps be removed. */
  static OutputSink oneCopy(OutputStream out, Rewind rewind) {
    return new OneCopySink(out, rewind);
  }

  /** Removes the last bytes that were written to a stream. */
  interface Rewind {
    /** Returns false, having changed nothing, if it cannot. */
    boolean by(long bytes) throws IOException;
  }
}
