package dev.allot.peer;

import dev.allot.env.Loop;
import java.util.function.LongConsumer;

/** Times a sample of the store's syncs. Reading the thread's CPU time takes a system call. */
final class SyncTimer {
  private static final long GAP_MS = 50;

  private final Loop loop;
  private final LongConsumer onSyncMs;
  private long nextAtMs = Long.MIN_VALUE;

  SyncTimer(Loop loop, LongConsumer onSyncMs) {
    this.loop = loop;
    this.onSyncMs = onSyncMs;
  }

  /** Call it as a sync begins, and run what it answers when that ends. */
  Runnable timing(Runnable onDurable) {
    if (loop.nowMs() < nextAtMs) {
      return onDurable;
    }
    nextAtMs = loop.nowMs() + GAP_MS;
    long beganMicros = idleMicros();
    return () -> {
      onSyncMs.accept((idleMicros() - beganMicros) / 1000);
      onDurable.run();
    };
  }

  /** It stands still while the loop works, which delays the news of a sync and not the disk. */
  private long idleMicros() {
    return loop.nowMicros() - loop.cpuMicros();
  }
}
