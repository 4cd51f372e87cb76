package dev.allot.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.allot.ledger.Ledger;
import dev.allot.ledger.Purse;
import dev.allot.task.TaskRef;
import org.junit.jupiter.api.Test;

class HolderTest {
  private static final long TICK_MS = 250;
  private static final long SLOTS = 8;

  @Test
  void suspectingAWorkerDoesNotCountAsAChangeOfPace() {
    Holder holder = new Holder(1, new Purse(new Ledger(), 0, 1));
    holder.runningSlots = SLOTS;
    for (; holder.meterMs < 300_000; holder.meterMs += TICK_MS) {
      holder.advanceTransit(TICK_MS, SLOTS * TICK_MS);
    }
    long beforeMs = holder.serviceMs();

    holder.doubt(Claim.first(new TaskRef(0, 0)), SLOTS);
    long jumpMs = holder.serviceMs() - beforeMs;
    holder.advanceTransit(TICK_MS, jumpMs);

    assertThat(jumpMs).isEqualTo(-SLOTS * 300_000);
    assertThat(holder.transit().servedSlots()).isCloseTo(SLOTS, within(0.01));

    holder.advanceTransit(TICK_MS, 0);
    assertThat(holder.transit().servedSlots()).isBetween(7.0, 7.5);
  }
}
