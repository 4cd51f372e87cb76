package dev.allot.cli.command.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Peers;
import dev.allot.api.Stops;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StopVerdictTest {
  private static final Peers.Peer ASKED = worker("old", null);

  @ParameterizedTest
  @CsvSource({
    "away, new, , true",
    "finishing, new, 5, true",
    "finishing, new, , false",
    "silent, new, , false",
    "silent, , , false",
    "finishing, , , false",
    "granted, old, 5, false"
  })
  void aRestartSucceedsOnlyForANewProcess(
      String lastSeen, @Nullable String idNow, @Nullable Long restartedAtMs, boolean succeeds) {
    Peers.Peer now = idNow == null ? null : worker(idNow, restartedAtMs);
    assertThat(StopVerdict.ofRestart(ASKED, at(lastSeen), now, false).failed())
        .isEqualTo(!succeeds);
  }

  @ParameterizedTest
  @CsvSource({"away, true", "silent, false", ", false"})
  void aStopSucceedsOnlyForAPeerThatHasLeft(@Nullable String stage, boolean succeeds) {
    assertThat(StopVerdict.ofStop(ASKED, stage == null ? null : at(stage), true).failed())
        .isEqualTo(!succeeds);
  }

  @ParameterizedTest
  @CsvSource({"granted, true", "away, true", "silent, false"})
  void aStopOfThePoolNamesAPeerThatItMissed(String stage, boolean succeeds) {
    assertThat(StopVerdict.ofPoolStop(ASKED, at(stage), true).failed()).isEqualTo(!succeeds);
  }

  @Test
  void aWorkerThatIsBackWithAnotherTokenWasRestarted() {
    Peers.Peer now =
        new Peers.Peer(
            "new",
            "host:1",
            1,
            "up",
            List.of(),
            "",
            "host",
            "",
            Map.of(),
            false,
            null,
            "other disk",
            true,
            null,
            null,
            "second");

    Peers.Peer found = StopVerdict.successors(List.of(now)).apply(ASKED);

    assertThat(StopVerdict.ofRestart(ASKED, at("away"), found, false).failed()).isFalse();
  }

  private static Stops.Stop at(String stage) {
    return new Stops.Stop("old", "disk", "host", "host:1", stage, false, 1, false);
  }

  private static Peers.Peer worker(String id, @Nullable Long restartedAtMs) {
    return new Peers.Peer(
        id,
        "host:1",
        1,
        "up",
        List.of(),
        "",
        "host",
        "",
        Map.of(),
        false,
        null,
        "disk",
        true,
        restartedAtMs,
        null);
  }
}
