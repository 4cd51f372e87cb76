package dev.allot.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.testkit.ManualLoop;
import org.junit.jupiter.api.Test;

class OwnCpuTest {
  private final ManualLoop loop = new ManualLoop();
  private final OwnCpu cpu = new OwnCpu(loop);

  @Test
  void claimsMayBeLongInTransitUnlessTheThreadIsSaturated() {
    work(10, 600);
    assertThat(cpu.allowedTransitMs()).isEqualTo(1_000);

    work(2, 950);
    assertThat(cpu.allowedTransitMs()).isEqualTo(100);

    work(11, 600);
    assertThat(cpu.allowedTransitMs()).isEqualTo(1_000);
  }

  @Test
  void aThreadThatWaitsForItsCoreAllowsLongerTransitUntilItHasOne() {
    for (int second = 0; second < 3; second++) {
      loop.waitForCoreMs(475);
      work(1, 475);
    }
    assertThat(cpu.allowedTransitMs()).isEqualTo(400);

    loop.waitForCoreMs(950);
    work(1, 0);
    assertThat(cpu.allowedTransitMs()).isEqualTo(1_000);

    work(2, 950);
    assertThat(cpu.allowedTransitMs()).isEqualTo(100);
  }

  @Test
  void claimsThatWaitForSlowDisksDoNotCountAsHeldBack() {
    work(10, 100);
    cpu.claimHeldBack();
    assertThat(cpu.holdsBack()).isFalse();

    work(1, 950);
    cpu.claimHeldBack();
    assertThat(cpu.holdsBack()).isTrue();
  }

  private void work(int seconds, long busyMsInEach) {
    for (int second = 0; second < seconds; second++) {
      loop.spendCpuMs(busyMsInEach);
      loop.runForMs(1_000);
      cpu.measure();
    }
  }
}
