package dev.allot.cli.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeviceOptionTest {
  @Test
  void aTaskAsksForCounts() {
    assertThat(DeviceOption.counts(List.of("gpu=2", "fpga", "tpu:3")))
        .isEqualTo(Map.of("gpu", 2, "fpga", 1, "tpu", 3));
    assertThatThrownBy(() -> DeviceOption.counts(List.of("gpu=a"))).hasMessageContaining("a count");
    assertThatThrownBy(() -> DeviceOption.counts(List.of("gpu", "gpu=2")))
        .hasMessageContaining("twice");
  }

  @Test
  void aPeerNamesEachDeviceOnce() {
    assertThat(DeviceOption.names(List.of("gpu=0, 1", "gpu=GPU-8e3f")))
        .isEqualTo(Map.of("gpu", List.of("0", "1", "GPU-8e3f")));
    assertThatThrownBy(() -> DeviceOption.names(List.of("gpu=0,0"))).hasMessageContaining("twice");
    assertThatThrownBy(() -> DeviceOption.names(List.of("gpu"))).hasMessageContaining("gpu=0,1");
    assertThatThrownBy(() -> DeviceOption.names(List.of("G PU=0")))
        .hasMessageContaining("a kind is");
  }
}
