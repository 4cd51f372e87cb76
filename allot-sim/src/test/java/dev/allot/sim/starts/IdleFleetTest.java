package dev.allot.sim.starts;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.peer.ClockMessage;
import dev.allot.task.OwnerMessage;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class IdleFleetTest implements Observer {
  private static final int WORKERS = 600;
  private static final int SECONDS = 30;

  private final Multiset<Class<?>> sent = HashMultiset.create();

  @Test
  @Tag("sweep")
  void idleWorkersSayLittleWhileOnlyTricklesRun() {
    var campus = new Campus(1, WORKERS);
    campus.world.watch(this);

    campus.world.runForMs(SECONDS * 1_000);

    assertThat(sent.count(OwnerMessage.Spare.class)).isBetween(WORKERS, WORKERS * SECONDS / 2);
    assertThat(sent.count(ClockMessage.AskDate.class)).isLessThan(3 * WORKERS);
  }

  @Override
  public void sent(Machine from, Address to, Envelope envelope) {
    sent.add(envelope.body().getClass());
  }
}
