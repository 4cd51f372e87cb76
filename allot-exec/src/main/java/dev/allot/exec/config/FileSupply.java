package dev.allot.exec.config;

import dev.allot.api.Output;
import dev.allot.env.Runner;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.spec.FileSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Where tasks' files come from and go to. */
public interface FileSupply {
  /** Quick, and safe on any thread. */
  boolean reachable();

  /** Returns at once. The inputs are then on their way to this peer, for this account. */
  Fetch fetch(Runner.Launch launch, FileSpec wanted, UnixAccount owner);

  /**
   * Begins to store what the task collects from this folder, and keeps trying while the store is
   * away, until it is cancelled. It gives the set's digest, or nothing if no file matched.
   */
  Future<Optional<String>> collect(Runner.Launch launch, Path folder);

  /**
   * Copies an ended stream to the store, if this peer may vanish. It blocks for a few seconds at
   * most, and then goes on in the background.
   *
   * @param from reads the stream from an offset, or gives null once it is gone
   */
  void keepOutput(
      Runner.Launch launch, Output.Stream stream, LongFunction<Runner.@Nullable Output> from);

  /** Whether some output is yet to be copied. */
  boolean owesOutput();

  /** Holds a task's inputs on this peer until it is closed. */
  interface Fetch extends AutoCloseable {
    /** An overlay's options have room for no more. */
    int MOST_LAYERS = 10;

    /** It fails with {@link dev.allot.api.ApiException} if no other try would do better. */
    Future<List<Layer>> layers();

    @Override
    void close();
  }

  /** A folder that nothing may change. No two layers of a task have different files of one path. */
  record Layer(Path folder, int entries, long bytes) {}

  /** The store did not serve a call, and may later. */
  final class Away extends IOException {
    private static final long serialVersionUID = 1;

    public Away(String cause) {
      super("the file store is out of reach" + (cause.isEmpty() ? "" : ": " + cause));
    }
  }
}
