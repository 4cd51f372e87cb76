package dev.allot.cli.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SizesTest {
  @ParameterizedTest
  @CsvSource({"4G,4096", "4gb,4096", "4 GiB,4096", "4Gi,4096", "1.5G,1536", "512m,512", "1K,1"})
  void aSizeIsReadAsMiB(String text, int mib) {
    assertThat(new Sizes().convert(text)).isEqualTo(mib);
  }

  @ParameterizedTest
  @ValueSource(strings = {"4", "1,5G", "-1G", "G", "4096T"})
  void whatCouldMeanAnotherSizeIsRefused(String text) {
    assertThatThrownBy(() -> new Sizes().convert(text)).hasMessageContaining("'" + text + "' is");
  }
}
