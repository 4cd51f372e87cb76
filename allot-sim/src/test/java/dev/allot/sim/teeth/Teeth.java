package dev.allot.sim.teeth;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.sim.patch.PatchedPeer;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Shows that each fault workload passes, and fails once a defence is taken out. Its name keeps it
 * out of the default suite; docs/internals/simulation.md has the command.
 */
@Execution(ExecutionMode.CONCURRENT)
class Teeth {
  @ParameterizedTest
  @EnumSource
  void passesAsShipped(Ordeal ordeal) {
    assertThat(print(ordeal + " as shipped", Ordeal.run(ordeal.name()))).contains(Ordeal.PASSED);
  }

  @ParameterizedTest
  @EnumSource
  void failsWithout(Defence defence, @TempDir Path folder) throws IOException {
    try (PatchedPeer peer = new PatchedPeer(defence.removal, folder)) {
      String outcome = peer.call(Ordeal.class, "run", String.class, defence.ordeal.name());
      assertThat(print(defence.ordeal + " without " + defence, outcome)).contains(defence.failure);
    }
  }

  private static String print(String title, String outcome) {
    System.out.println(title + "\n" + outcome.indent(2));
    return outcome;
  }
}
