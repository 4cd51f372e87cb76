package dev.allot.cli.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.ZonedDateTime;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.TypeConversionException;

class BeginTimeTest {

  private static final ZonedDateTime NOW =
      ZonedDateTime.parse("2027-03-27T12:00+01:00[Europe/Paris]");

  @ParameterizedTest
  @CsvSource({
    "now, 2027-03-27T11:00:00Z",
    "90m, 2027-03-27T12:30:00Z",
    "now+1d, 2027-03-28T11:00:00Z",
    "+30s, 2027-03-27T11:00:30Z",
    "22:30, 2027-03-27T21:30:00Z",
    "9:00, 2027-03-28T07:00:00Z",
    "2027-04-01, 2027-03-31T22:00:00Z",
    "2027-04-01 08:00, 2027-04-01T06:00:00Z",
    "2027-04-01T08:00:05Z, 2027-04-01T08:00:05Z",
    "2027-04-01T08:00-05:00, 2027-04-01T13:00:00Z"
  })
  void readsDelaysTimesAndDates(String text, Instant expected) {
    assertThat(BeginTime.parse(text, NOW)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "60", "25:00", "2027-02-30", "-5m", "teatime"})
  void refusesTheRest(String text) {
    assertThatThrownBy(() -> BeginTime.parse(text, NOW))
        .isInstanceOf(TypeConversionException.class);
  }
}
