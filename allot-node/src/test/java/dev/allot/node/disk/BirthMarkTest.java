package dev.allot.node.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BirthMarkTest {
  @TempDir Path home;
  private BirthMark mark;

  @BeforeEach
  void useAFolderAndCopyIt() throws IOException, InterruptedException {
    mark = new BirthMark(Files.createDirectory(home.resolve("folder")));
    mark.renew();
    try (var marks = Files.list(mark.folder())) {
      assumeTrue(marks.findAny().isPresent(), "this file system keeps no birth times");
    }
    // Birth times go by the kernel's ticks.
    run("sleep 0.05; cp -a folder copy; tar cf copy.tar folder; sleep 0.05");
    mark.renew();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rm -r folder; cp -a copy folder",
        "rm -r folder; cp -r copy folder",
        "rm -r folder; mv copy folder",
        "cp -a copy/. folder",
        "tar xf copy.tar"
      })
  void aCopyShowsUntilItIsTakenForTheOriginal(String putBack) throws Exception {
    run(putBack);
    assertThat(mark.showsACopy()).isTrue();
    assertThat(mark.showsACopy()).isTrue();

    mark.renew();
    assertThat(mark.showsACopy()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mv folder away; mv away folder",
        "touch folder/*; chmod -R go= folder; chown -R $(id -u) folder",
        "ln folder/born-* copy/linked",
        "rm folder/born-*",
        "rm folder/born-*; touch folder/birth.new"
      })
  void neitherUpkeepNorACrashNorAFolderWithNoMarkPassesForACopy(String change) throws Exception {
    run(change);
    assertThat(mark.showsACopy()).isFalse();

    mark.renew();
    assertThat(mark.showsACopy()).isFalse();
  }

  @Test
  void marksDoNotPileUp() throws IOException {
    mark.renew();
    try (var files = Files.list(mark.folder())) {
      assertThat(files).hasSize(1);
    }
  }

  private void run(String script) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder("sh", "-ec", script).directory(home.toFile()).start().waitFor())
        .isZero();
  }
}
