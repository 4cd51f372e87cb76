package dev.allot.exec;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.exec.config.EndedStream;
import dev.allot.exec.config.OutputKeeper;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** Notes the start of each stream that it is given, and answers once the test lets it. */
public final class ManualKeeper implements OutputKeeper {
  public final List<String> kept = new CopyOnWriteArrayList<>();
  public final CompletableFuture<List<EndedStream>> copied = new CompletableFuture<>();
  private volatile EndedStream.Source source;

  public ManualKeeper servingAsStoreOf(TestRunner peer) {
    peer.runner.copyOutputTo(new Keepers(this, null));
    return this;
  }

  @Override
  public void takeFrom(EndedStream.Source files) {
    source = files;
  }

  @Override
  public boolean mayVanish() {
    return true;
  }

  @Override
  public List<EndedStream> keep(List<EndedStream> streams) {
    for (EndedStream each : streams) {
      kept.add(new String(source.read(each.lane(), each.file(), 0).bytes(), UTF_8));
    }
    return copied.join();
  }

  @Override
  public boolean anyWait() {
    return false;
  }

  @Override
  public void leaveForGood() {}

  @Override
  public boolean holdsExit() {
    return false;
  }
}
