package dev.allot.exec.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.log.Log;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Repeats one probe of the machine on a thread of its own, and keeps the last answer. */
public final class Check implements AutoCloseable {
  public static final Duration TIME_LIMIT = Duration.ofSeconds(30);

  private static final long WHILE_SOUND_MS = 60_000;
  private static final long WHILE_FAULTY_MS = 10_000;
  private static final long LEAST_PAUSE_MS = 1_000;

  /** Answers within {@link #TIME_LIMIT} with what is wrong, or null. */
  public interface Probe {
    @Nullable String run() throws InterruptedException;
  }

  private final Semaphore asked = new Semaphore(0);
  private final AtomicReference<CompletableFuture<Optional<String>>> next =
      new AtomicReference<>(new CompletableFuture<>());
  private final Thread thread;
  private volatile boolean answered;
  private volatile @Nullable String fault;

  public Check(Probe probe, Log log) {
    thread = Thread.ofPlatform().daemon().name("allot-check").unstarted(() -> repeat(probe, log));
    thread.start();
  }

  public boolean answered() {
    return answered;
  }

  public @Nullable String fault() {
    return fault;
  }

  /** The fault that a probe finds which begins after this call. Many callers share one. */
  public CompletableFuture<Optional<String>> again() {
    var answer = next.get();
    asked.release();
    return answer;
  }

  private void repeat(Probe probe, Log log) {
    try {
      while (true) {
        asked.drainPermits();
        var answer = next.getAndSet(new CompletableFuture<>());
        String found = probe.run();
        if (!Objects.equals(found, fault)) {
          log.say(found == null ? "this peer no longer " + fault : "this peer " + found);
        }
        fault = found;
        answered = true;
        answer.complete(Optional.ofNullable(found));
        Thread.sleep(LEAST_PAUSE_MS);
        var _ = asked.tryAcquire(found == null ? WHILE_SOUND_MS : WHILE_FAULTY_MS, MILLISECONDS);
      }
    } catch (InterruptedException _) {
      // The peer is stopping.
    }
  }

  /** It waits for the probe to kill its program, as the peer may exit next. */
  @Override
  public void close() {
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread, LEAST_PAUSE_MS, MILLISECONDS);
  }
}
