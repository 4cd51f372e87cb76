package dev.allot.slurm.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SpellingsTest {
  @ParameterizedTest
  @CsvSource({
    "90, 90",
    "1:01, 2",
    "48:00:00, 2880",
    "1-2, 1560",
    "0-00:10, 10",
    "1-0:0:1, 1441",
    "UNLIMITED, 0"
  })
  void timeLimits(String text, long minutes) {
    assertThat(SlurmTimes.limitMinutes(text)).isEqualTo(minutes);
  }

  @ParameterizedTest
  @CsvSource({
    "now+90, 01-08T13:01:30",
    "now-2days, 01-06T13:00:00",
    "noon, 01-09T12:00:00",
    "4:30PM, 01-08T16:30:00",
    "tomorrow, 01-09T00:00:00",
    "2027-02-03T04:05, 02-03T04:05:00",
    "02/03/27-04:05:06, 02-03T04:05:06",
    "0203, 02-03T00:00:00"
  })
  void moments(String text, String moment) {
    long atMs = SlurmTimes.momentMs(text, ZonedDateTime.parse("2027-01-08T13:00Z"), true);
    assertThat(Instant.ofEpochMilli(atMs)).isEqualTo("2027-" + moment + "Z");
  }

  @Test
  void aDayThatHasPassedIsNextYearsForAStartAndThisYearsForAListing() {
    var now = ZonedDateTime.parse("2027-12-30T13:00Z");
    assertThat(Instant.ofEpochMilli(SlurmTimes.momentMs("01/02", now, true)))
        .isEqualTo("2028-01-02T00:00:00Z");
    assertThat(Instant.ofEpochMilli(SlurmTimes.momentMs("01/02", now, false)))
        .isEqualTo("2027-01-02T00:00:00Z");
  }

  @ParameterizedTest
  @CsvSource({
    "6, 0:06, 00:00:06",
    "3599, 59:59, 00:59:59",
    "3600, 1:00:00, 01:00:00",
    "86460, 1-00:01:00, 1-00:01:00"
  })
  void lengthsOfTime(long seconds, String brief, String full) {
    assertThat(SlurmTimes.brief(seconds)).isEqualTo(brief);
    assertThat(SlurmTimes.full(seconds)).isEqualTo(full);
  }

  @Test
  void jobIds() {
    String element = ElementIds.LONG_FORMAT.formatted(1L << 48, 7);
    assertThat(SlurmJobId.parseAll(List.of("1,2_[1,3-7:2],3_0,", "4.batch " + element)))
        .map(SlurmJobId::toString)
        .containsExactly("1", "2_[1,3,5,7]", "3_0", "4", (1L << 48) + "_7");
  }

  /** Each might otherwise cancel a whole job. */
  @ParameterizedTest
  @ValueSource(strings = {"1_", "1_[]", "1_x", "1.0", "1_5-2", "99999999999999999999"})
  void badJobIds(String text) {
    assertThatThrownBy(() -> SlurmJobId.parse(text)).hasMessage("Invalid job id " + text);
  }
}
