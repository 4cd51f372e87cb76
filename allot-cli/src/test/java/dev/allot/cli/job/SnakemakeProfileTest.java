package dev.allot.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnakemakeProfileTest {
  private static final Path PROFILE = Path.of("../examples/snakemake/profile");
  private static final String RUN = "bash $4";

  @TempDir Path dir;
  private String outputs = "\"my out\"";

  @Test
  void onlySnakemakeRunsAJobAgainAndNotForAnOutage() {
    assertThat(PROFILE.resolve("config.yaml"))
        .content()
        .contains(" --at-most-once", " --patience 1d", "jobscript: job.sh");
  }

  @Test
  @Tag("sweep")
  void aTryThatCountsAsLostEndsBeforeSnakemakeHearsOfIt() throws Exception {
    Process lost =
        start(
            "touch begun; sleep 1; echo late >'my out'",
            "bash $4 & until [ -e begun ]; do sleep 0.05; done; exit 125");

    assertThat(lost.waitFor()).isEqualTo(125);
    assertThat(dir.resolve("my out")).hasContent("late");
    assertThat(start("true", RUN).waitFor()).as("the next try").isZero();
  }

  @Test
  void aTryThatSnakemakeHasGivenUpOnNeverBegins() throws Exception {
    assertThat(start("touch 'my out'", "declare -p SNAKEMAKE_TRY >queued; exit 125").waitFor())
        .isEqualTo(125);

    assertThat(bash("source queued; bash job.sh").waitFor()).isOne();
    assertThat(dir.resolve("my out")).doesNotExist();
  }

  @Test
  void afterAnInterruptionSnakemakeIsMadeToClearTheOutputsAgain() throws Exception {
    String interrupt = "bash $4 & until [ -e begun ]; do sleep 0.05; done; kill $PPID";
    outputs = "\"done\", \"my out\"";
    start("touch begun; sleep 1; echo late >'my out'", interrupt).waitFor();

    outputs = "\"my out\"";
    assertThat(start("touch ran", RUN).waitFor()).isOne();
    assertThat(dir.resolve("my out")).hasContent("late");
    assertThat(dir.resolve("ran")).doesNotExist();
    assertThat(start("touch ran", RUN).waitFor()).isZero();
    assertThat(dir.resolve("ran")).exists();
  }

  @Test
  void jobsWithoutOutputsDoNotTakeEachOtherForEarlierTries() throws Exception {
    outputs = "";
    start("true", "kill -KILL $PPID").waitFor();

    assertThat(start("true", RUN).waitFor()).isZero();
  }

  @Test
  void aTaskThatOutlivesItsSnakemakeRemovesNothing() throws Exception {
    start("false", "declare -p SNAKEMAKE_TRY >queued; kill -KILL $PPID").waitFor();
    Path finished = Files.writeString(dir.resolve("my out"), "made since");

    assertThat(bash("source queued; bash job.sh").waitFor()).isOne();
    assertThat(finished).hasContent("made since");
  }

  /** Fills the template in as Snakemake does. {@code submit} stands for allot. */
  private Process start(String job, String submit) throws IOException {
    Files.createDirectories(dir.resolve(".snakemake"));
    Files.writeString(dir.resolve("submit"), "export \"$2\"; " + submit);
    Files.writeString(
        dir.resolve("next.sh"),
        Files.readString(PROFILE.resolve("job.sh"))
            .replace("{{", "{")
            .replace("}}", "}")
            .replace("{properties}", "{\"output\": [" + outputs + "]}")
            .replace("{exec_job}", job));
    return bash("mv next.sh job.sh; exec bash job.sh bash submit");
  }

  private Process bash(String script) throws IOException {
    return new ProcessBuilder("bash", "-c", script).directory(dir.toFile()).start();
  }
}
