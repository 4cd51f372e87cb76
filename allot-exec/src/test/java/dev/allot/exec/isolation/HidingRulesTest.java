package dev.allot.exec.isolation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.exec.ExecConfig;
import dev.allot.exec.Folders;
import dev.allot.exec.TaskLimits;
import dev.allot.exec.account.TaskUser;
import dev.allot.exec.account.TaskUsers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HidingRulesTest {
  @TempDir Path folder;
  private Path secrets;
  private Path secret;

  @BeforeEach
  void makeASecretInAFolderThatTasksMayWrite() throws IOException {
    secrets = Folders.create(Folders.create(folder, "rwxr-xr-x").resolve("secrets"), "rwxrwxrwx");
    secret = Folders.replace(secrets.resolve("current"), "SECRET", "rw-r--r--");
  }

  @Test
  void aFileThatWouldShowWhenItIsReplacedIsRefused() throws IOException {
    Path link = Files.createSymbolicLink(folder.resolve("link"), secret);

    assertThat(objectionTo(secret)).contains(secret + " whenever it is replaced", "--hide");
    assertThat(objectionTo(link)).contains(link + " whenever it is replaced");
  }

  @Test
  void aPathThatWouldShowWhenItIsMadeIsRefused() throws IOException {
    assertThat(objectionTo(secrets.resolve("later"))).contains("later does not exist");
  }

  @Test
  void aHiddenFolderKeepsWhateverComesIntoIt() throws IOException {
    assertThat(objectionTo(secret, secrets.resolve("later"), secrets)).isNull();
  }

  @Test
  void aModeOrAShieldKeepsAFileOfRoots() throws IOException {
    assumeTrue(TaskUser.PEER_IS_ROOT);

    assertThat(objectionTo(Folders.replace(secrets.resolve("own"), "", "rw-------"))).isNull();
    for (String mode : List.of("rwx------", "rwxr-xr-x")) {
      Folders.create(secrets, mode);
      assertThat(objectionTo(secret)).as(mode).isNull();
    }
  }

  private String objectionTo(Path... hidden) throws IOException {
    return HidingRules.objection(
        new ExecConfig(
            folder, folder, List.of(hidden), 1, true, TaskUsers.DEFAULT, TaskLimits.DEFAULT));
  }
}
