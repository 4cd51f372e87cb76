package dev.allot.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Snakemake outlives a SIGTERM to its process group, and clears the outputs of each failed try. */
@Timeout(60)
class TerminatedSnakemakeTest {
  private static final Path PROFILE = Path.of("../examples/snakemake/profile");

  @TempDir Path dir;

  @Test
  void aRunningTryEndsBeforeSnakemakeHearsOfIt() throws Exception {
    Process first =
        start(
            "touch begun; sleep 1; echo late >out",
            "setsid bash job.sh & until [ -e begun ]; do sleep 0.05; done; kill 0");

    assertThat(first.waitFor()).isNotZero();
    assertThat(dir.resolve("out")).hasContent("late");
  }

  @Test
  void aQueuedTryNeverBegins() throws Exception {
    assertThat(start("touch out", "declare -p SNAKEMAKE_TRY >queued; kill 0").waitFor())
        .isNotZero();

    assertThat(inOwnGroup("source queued; bash job.sh", "bash").waitFor()).isOne();
    assertThat(dir.resolve("out")).doesNotExist();
  }

  /** Runs the profile's command as Snakemake does, with a script in place of allot. */
  private Process start(String job, String allot) throws IOException {
    Files.createDirectories(dir.resolve(".snakemake"));
    Files.writeString(dir.resolve("allot"), "#!/bin/bash\nexport \"${@: -3:1}\"; " + allot);
    assertThat(dir.resolve("allot").toFile().setExecutable(true)).isTrue();
    Files.writeString(
        dir.resolve("job.sh"),
        Files.readString(PROFILE.resolve("job.sh"))
            .replace("{{", "{")
            .replace("}}", "}")
            .replace("{properties}", "{\"output\": [\"out\"]}")
            .replace("{exec_job}", job));
    String command =
        Files.readString(PROFILE.resolve("config.yaml"))
            .replaceAll("(?s).*cluster-sync: >-|\njobscript:.*", "")
            .replace('\n', ' ');
    return inOwnGroup("PATH=.:$PATH; " + command + " job.sh", "sh");
  }

  private Process inOwnGroup(String script, String shell) throws IOException {
    return new ProcessBuilder("setsid", "--wait", shell, "-c", script)
        .directory(dir.toFile())
        .start();
  }
}
