package dev.allot.slurm.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A job's peer expands what the job wrote, so no text may cost it much. */
@Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostListTest {
  @Test
  void bracketsMultiplyAndKeepTheirZeros() {
    assertThat(HostList.expand("r[1-2]n[09-10,7].site,login"))
        .containsExactly(
            "r1n09.site",
            "r1n10.site",
            "r1n7.site",
            "r2n09.site",
            "r2n10.site",
            "r2n7.site",
            "login");
  }

  static List<String> unbounded() {
    return List.of(
        "n[1-999999999][1-999999999][9-1]",
        "n[1-999999999][1-999999999][]",
        "n[1-999][1-999]",
        "n[9-1]",
        "n".repeat(300) + "[1-9]");
  }

  @ParameterizedTest
  @MethodSource("unbounded")
  void aListWithNoSaneEndIsRefused(String list) {
    assertThatThrownBy(() -> HostList.expand(list)).hasMessageStartingWith("Invalid hostlist");
  }

  @Test
  void soIsSuchANameOfAFile() {
    Map<String, String> variables = Map.of("SLURM_JOB_NAME", "x".repeat(1000));

    assertThatThrownBy(() -> new FilePattern("%x".repeat(1000)).with(variables))
        .hasMessageContaining("too long");
  }
}
