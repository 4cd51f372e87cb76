package dev.allot.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.allot.env.Store;
import dev.allot.testkit.ManualLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PaceTest {
  private static final int SHARDS = 40;
  private static final long STALL_MS = 5_000;

  private final ManualLoop loop = new ManualLoop();
  private final Pace pace = new Pace(loop, Reflection.newProxy(Store.class, (_, _, _) -> 1L << 30));

  @Test
  void aStallWithinOnePageHoldsUpTheOtherSweepsOnlyBriefly() {
    pace.sweep().stepUnlessResting(() -> loop.stallMs(STALL_MS));

    assertThat(msForAPageEach(1)).isLessThan(15_000);
  }

  @Test
  void sweepsWhosePagesAreAllSlowStillTakeTurns() {
    msForAPageEach(20);

    assertThat(msForAPageEach(20)).isGreaterThan(20 * 20 * SHARDS);
  }

  @Test
  void aStallThatCatchesEveryShardsStepHoldsUpExpiryOnlyBriefly() {
    assertThat(LongStream.range(0, SHARDS).map(_ -> pace.restMsAfterExpiry(1000 * STALL_MS)))
        .allMatch(restMs -> restMs < 30_000);
  }

  private long msForAPageEach(long pageMs) {
    long beganMs = loop.nowMs();
    List<Pace.Sweep> left = new ArrayList<>(Stream.generate(pace::sweep).limit(SHARDS).toList());
    while (!left.isEmpty()) {
      for (Pace.Sweep sweep : List.copyOf(left)) {
        sweep.stepUnlessResting(
            () -> {
              loop.stallMs(pageMs);
              left.remove(sweep);
            });
      }
      loop.runForMs(100);
    }
    return loop.nowMs() - beganMs;
  }
}
