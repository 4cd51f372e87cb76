package dev.allot.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LoadReaderTest {
  @Test
  void theLargestRemaindersAreRoundedUp() {
    assertThat(LoadReader.apportion(new double[] {1.4, 0, 2.7, 0.47, 0.43}, 8))
        .containsExactly(1, 0, 3, 1, 0);
  }

  @Test
  void smallPartsKeepTheirSumUpToTheLimit() {
    double[] parts = new double[300];
    Arrays.fill(parts, 0.1);
    assertThat(Arrays.stream(LoadReader.apportion(parts, 32)).sum()).isEqualTo(30);
    Arrays.fill(parts, 1.6);
    assertThat(Arrays.stream(LoadReader.apportion(parts, 32)).sum()).isEqualTo(32);
  }
}
