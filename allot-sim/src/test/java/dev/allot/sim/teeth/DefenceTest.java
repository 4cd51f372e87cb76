package dev.allot.sim.teeth;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.sim.patch.PatchedPeer;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DefenceTest {
  /** {@link Teeth} is seldom run, so this tells whoever moves the code that it edits. */
  @ParameterizedTest
  @EnumSource
  void itsRemovalStillCompiles(Defence defence, @TempDir Path folder) throws IOException {
    new PatchedPeer(defence.removal, folder).close();
    assertThat(folder.resolve("dev/allot/" + defence.removal.file() + ".class")).exists();
  }
}
