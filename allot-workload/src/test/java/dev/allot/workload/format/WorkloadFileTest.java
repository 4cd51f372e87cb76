package dev.allot.workload.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ApiException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadFileTest {
  private static final String VALID =
      """
      {"seed": 1, "run_s": 10, "pool": [{"peers": 3, "slots": 2}],
       "lanes": {"a": 1, "a/x": 2},
       "streams": [{"lane": "a/x", "arrival": {"per_s": 2}, "duration_ms": {"fixed": 5}}],
       "faults": [{"at_s": 1, "do": "kill", "count": 1}]}
      """;

  @Test
  void readsEveryShippedWorkload() throws IOException {
    try (Stream<Path> files = Files.walk(Path.of("../workloads"))) {
      assertThat(files.filter(file -> file.toString().endsWith(".json")).map(WorkloadFile::read))
          .hasSizeGreaterThan(9);
    }
  }

  @Test
  void readsAFileWithAByteOrderMarkAndWindowsLineEnds() {
    assertThat(WorkloadFile.parse("\ufeff" + VALID.replace("\n", "\r\n")))
        .isEqualTo(WorkloadFile.parse(VALID));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "seed"          | "sead"                | sead: unknown key
          "run_s"         | "runs"                | runs: unknown key
          "per_s"         | "pers"                | streams[0].arrival.pers: unknown key
          "per_s": 2      | "per_s": 2, "burst": 1 | exactly one of outstanding
          "peers": 3      | "peers": 2            | needs 3 or more
          "peers": 3      | "peers": 3.5          | workload:1: pool[0].peers: expected a whole number
          "a": 1,         | ''                    | a/x is listed without its parent
          "a": 1          | "a": 1, "a": 2        | Duplicate field 'a'
          "a": 1          | "a": 0                | weight of a
          "lane": "a/x"   | "lane": "a"           | a is not a leaf
          "lane": "a/x"   | "lane": "a/x", "slots": 3 | no peer has the slots
          "lane": "a/x"   | "lane": "a/x", "memory_mb": 4097 | over its slots' part
          "lane": "a/x"   | "lane": "a/x", "memory_limit_mb": 99 | at least the 100 MB
          "lane": "a/x"   | "lane": "a/x", "memory_limit_mb": 8193 | no peer has the slots, labels, devices and memory
          "lane": "a/x"   | "lane": "a/x", "grows_from_mb": 101 | grows_from_mb must be
          "lane": "a/x"   | "lane": "a/x", "work": "idle" | work: expected one of [sleep, compute]
          {"fixed": 5}    | {"log_uniform": [9, 1]} | log_uniform is [MIN, MAX]
          "seed": 1       | "caps": {"b": 1}      | caps: there is no lane b
          "seed": 1       | "never_suspended": ["b"] | never_suspended: there is no lane b
          "kill"          | "melt"                | faults[0].do: expected one of [kill
          "kill"          | "rollback"            | age_s and rollback
          "at_s": 1,      | ''                    | at_s
          "count": 1      | "zone": "b"           | no group of the pool is in zone b
          """)
  void namesWhatIsWrong(String right, String wrong, String message) {
    assertThatThrownBy(() -> WorkloadFile.parse(VALID.replace(right, wrong)))
        .isInstanceOf(ApiException.class)
        .hasMessageContaining(message);
  }

  @Test
  void drawsAMixByItsWeightsAndClampsALogNormal() {
    String mix = "{\"mix\": [[3, {\"fixed\": 5}], [1, {\"log_normal\": [100, 2, 50, 200]}]]}";
    Durations durations =
        WorkloadFile.parse(VALID.replace("{\"fixed\": 5}", mix)).streams().getFirst().durationMs();
    SplittableRandom random = new SplittableRandom(1);
    List<Integer> draws = Stream.generate(() -> durations.drawMs(random)).limit(4000).toList();

    assertThat(Collections.frequency(draws, 5)).isBetween(2900, 3100);
    assertThat(draws).allMatch(ms -> ms == 5 || (ms >= 50 && ms <= 200)).contains(50, 200);
  }
}
