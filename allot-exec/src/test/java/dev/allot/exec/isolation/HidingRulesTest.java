package dev.allot.exec.isolation;

import static dev.allot.exec.TestRunner.onHost;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.exec.TestRunner;
import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.config.ExecConfig;
import dev.allot.exec.config.TaskLimits;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.TaskUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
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
  void aJoinTokenMayHaveBeenDeleted() throws IOException {
    Path token = secrets.resolve("token");
    var config =
        new ExecConfig(
            folder, token, List.of(token), 1, true, TaskUsers.DEFAULT, TaskLimits.DEFAULT);

    assertThat(HidingRules.objection(config)).isNull();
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

  @Test
  void aModeNeedOnlyKeepOutTheAccountsThatThePeerGives() throws IOException {
    assumeTrue(TaskUser.PEER_IS_ROOT);
    TaskUsers daemon = TaskUsers.parse(List.of("daemon"), List.of(), null);
    TaskUsers bin = TaskUsers.parse(List.of("bin"), List.of(), null);
    TaskUsers people = TaskUsers.parse(List.of(), List.of("@daemon"), null);

    onHost("chown daemon $1; chmod 600 $1", secret);
    assertThat(objectionTo(secret)).isNull();
    assertThat(objection(bin, secret)).isNull();
    assertThat(objection(daemon, secret)).isNotNull();
    assertThat(objection(people, secret)).isNotNull();

    onHost("chown root:daemon $1; chmod 640 $1", secret);
    assertThat(objectionTo(secret)).isNull();
    assertThat(objection(daemon, secret)).isNotNull();
    assertThat(objection(people, secret)).isNotNull();

    onHost("chown 2100000001 $1; chmod 600 $1", secret);
    assertThat(objectionTo(secret)).as("a lane's own").isNotNull();
  }

  @Test
  void underLandlockNoPathIsRefusedAsItsRulesGoByName() throws IOException {
    assumeTrue(TaskUser.PEER_IS_ROOT && Isolation.LANDLOCK.problem() == null);
    List<String> java = TestRunner.java(HidingRulesTest.class, secret, secrets.resolve("later"));

    assertThat(onHost("setpriv --bounding-set -sys_admin \"$@\"", java.toArray())).endsWith("null");
  }

  public static void main(String[] paths) throws IOException {
    System.out.print(objectionTo(Stream.of(paths).map(Path::of).toArray(Path[]::new)));
  }

  @Test
  void aShieldDoesNotDoIfALinkOnTheWayHasNone() throws IOException {
    assumeTrue(TaskUser.PEER_IS_ROOT);
    Path version = Folders.create(secrets.resolve("..1"), "rwxr-xr-x");
    Path target = Folders.replace(version.resolve("key"), "SECRET", "rw-r--r--");

    assertThat(objectionTo(target)).isNull();
    assertThat(objectionTo(Files.createSymbolicLink(secrets.resolve("key"), target)))
        .contains("whenever it is replaced");
  }

  private static String objectionTo(Path... hidden) throws IOException {
    return objection(TaskUsers.DEFAULT, hidden);
  }

  private static String objection(TaskUsers users, Path... hidden) throws IOException {
    Path unused = Path.of("unused");
    return HidingRules.objection(
        new ExecConfig(unused, unused, List.of(hidden), 1, true, users, TaskLimits.DEFAULT));
  }
}
