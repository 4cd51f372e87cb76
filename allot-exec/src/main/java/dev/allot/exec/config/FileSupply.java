package dev.allot.exec.config;

import dev.allot.env.Runner;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.spec.FileSpec;
import dev.allot.task.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Where tasks' files come from and go to. */
public interface FileSupply {
  /** Quick, and safe on any thread. */
  boolean reachable();

  /** Whether calls are open, and none has been answered for a second. As quick and safe. */
  default boolean keepsWaiting() {
    return false;
  }

  /**
   * Returns at once. A copy of the inputs, for this account, is then on its way to that folder,
   * which it makes.
   */
  Fetch fetch(Runner.Launch launch, FileSpec wanted, UnixAccount owner, Path into);

  /**
   * Begins to store what the task collects from this folder, and keeps trying while the store is
   * away, until it is cancelled.
   *
   * @param seenAs the path by which the task knew the folder
   * @param onWait is called whenever it has to wait for the store
   */
  Future<Stored> collect(Runner.Launch launch, Path folder, Path seenAs, Runnable onWait);

  /** Closing it ends the work, removes what is still in its folder, and gives up its disk space. */
  interface Fetch extends AutoCloseable {
    /**
     * Gives the disk space that the inputs may take, once all are there. It fails with {@link
     * dev.allot.api.ApiException} if no other try would do better.
     */
    Future<Long> bytes();

    @Override
    void close();
  }

  /**
   * What became of the files that a task collects.
   *
   * @param set null if none was stored
   * @param leftOut names those that could not be stored, if any
   * @param unmatched the globs that matched nothing
   * @param linksLeftOut those that no glob asked for, and that lead to something which outlasts the
   *     task
   */
  record Stored(
      @Nullable String set,
      @Nullable String leftOut,
      List<String> unmatched,
      List<String> linksLeftOut) {}

  /** A task cannot have its inputs now, though the store serves. */
  final class NotYet extends IOException {
    private static final long serialVersionUID = 1;

    public NotYet(String message) {
      super(message);
    }
  }

  /** The store did not serve a call, and may later. */
  final class Away extends IOException {
    private static final long serialVersionUID = 1;

    public Away(String cause) {
      super(Outcome.STORE_AWAY + (cause.isEmpty() ? "" : ": " + cause));
    }
  }
}
