package dev.allot.cli.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimeLimitsTest {
  @ParameterizedTest
  @CsvSource({
    "90, PT90M",
    "10:00, PT10M",
    "2:03:04, PT2H3M4S",
    "48:00:00, P2D",
    "1-02, P1DT2H",
    "1-02:03, P1DT2H3M",
    "1-02:03:04, P1DT2H3M4S",
    "0, PT0S",
    "UNLIMITED, PT0S",
    "1h30m, PT90M",
    "200ms, PT0.2S"
  })
  void slurmsSpellingsMeanWhatTheyDoThere(String text, Duration meant) {
    assertThat(new TimeLimits().convert(text)).isEqualTo(meant);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1:", "1:2:3:4", "1-", "-5", "1.5", "99999999999999999999:00"})
  void anythingElseIsRefusedAsTyped(String text) {
    assertThatThrownBy(() -> new TimeLimits().convert(text))
        .hasMessageStartingWith("'" + text + "' is not a duration");
  }
}
