package dev.allot.filestore;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Runner;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.files.OutputPacker;
import dev.allot.spec.FileSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Lets a peer that has no store run the tasks that only may collect, as long as they do not. */
public final class NoFileStore implements FileSupply {
  private static final String CAUSE = "its peer has no --file-store";

  @Override
  public boolean reachable() {
    return false;
  }

  @Override
  public Fetch fetch(Runner.Launch launch, FileSpec wanted, UnixAccount owner, Path into) {
    return new Fetch() {
      @Override
      public Future<Long> bytes() {
        return CompletableFuture.failedFuture(new Away(CAUSE));
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Future<Stored> collect(Runner.Launch launch, Path folder, Path seenAs, Runnable onWait) {
    OutputPacker.Growth refusal =
        _ -> {
          throw new IOException(CAUSE);
        };
    var search =
        new FutureTask<>(
            () -> {
              OutputPacker none =
                  new OutputPacker(folder, seenAs, refusal)
                      .addMatches(requireNonNull(launch.process().files()).globs());
              return new Stored(null, none.leftOut(), none.unmatched(), List.of());
            });
    search.run();
    return search;
  }
}
