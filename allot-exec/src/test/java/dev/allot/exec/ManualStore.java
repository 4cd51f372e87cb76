package dev.allot.exec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Runner;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.spec.FileSpec;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** A file store whose work ends when a test says so. */
public final class ManualStore implements FileSupply {
  public final CompletableFuture<Long> fetched = new CompletableFuture<>();
  public final CompletableFuture<Stored> stored = new CompletableFuture<>();
  public volatile boolean reachable = true;
  public volatile boolean fetching;
  public volatile boolean collecting;

  @Override
  public boolean reachable() {
    return reachable;
  }

  @Override
  public Fetch fetch(Runner.Launch launch, FileSpec wanted, UnixAccount owner, Path into) {
    assertThat(into.toFile().mkdir()).isTrue();
    fetching = true;
    return new Fetch() {
      @Override
      public Future<Long> bytes() {
        return fetched;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Future<Stored> collect(Runner.Launch launch, Path folder, Path seenAs, Runnable onWait) {
    collecting = true;
    return stored;
  }
}
