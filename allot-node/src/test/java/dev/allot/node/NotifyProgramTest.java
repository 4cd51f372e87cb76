package dev.allot.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Job;
import dev.allot.env.Notifier;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class NotifyProgramTest {
  @TempDir Path folder;

  private boolean isSentBy(String script) throws IOException {
    Path program = Files.writeString(folder.resolve("notify"), "#!/bin/sh\n" + script);
    Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
    var notice =
        new Notifier.JobNotice("ann", "a", "j", "j", 1, Job.State.SUCCEEDED, 1, 0, null, 0);
    var sent = new CompletableFuture<Boolean>();
    new NotifyProgram(program, Runnable::run, new Log(_ -> {})).send(notice, sent::complete);
    return sent.join();
  }

  @Test
  void aNoticeIsSentOnlyIfItsProgramSucceeds() throws IOException {
    assertThat(isSentBy("true")).isTrue();
    assertThat(isSentBy("false")).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "its exit code is that of a program which a shutdown has cut short",
      withExceptions = AssertionError.class)
  void aProgramMayCleanUpBySignallingItsGroup() throws IOException {
    assertThat(isSentBy("trap 'kill 0' EXIT; true")).isTrue();
  }
}
