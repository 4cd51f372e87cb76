package dev.allot.exec.account;

import static dev.allot.exec.TestRunner.assertEnded;
import static dev.allot.exec.TestRunner.launch;
import static dev.allot.exec.TestRunner.shell;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.api.Sender;
import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.config.TaskLimits;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.TaskUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Whom a task runs as. */
public class TaskUsersTest extends RunnerCase {
  private static final TaskRequest WHO = shell("b/one", "id -un; umask");

  private TestRunner peerWith(List<String> words, List<String> allowed) throws IOException {
    TaskUsers users = TaskUsers.parse(words, allowed, folder.resolve("home"));
    return new TestRunner(folder.resolve("pool/teams"), means(), users, TaskLimits.DEFAULT);
  }

  private static TaskRequest as(String account, TaskRequest task) {
    return TestRunner.sentBy(new Sender("token", account), task);
  }

  private static TaskRequest in(Path cwd, Sender sender, String script, Object... arguments) {
    return TestRunner.sentBy(
        sender, shell("a", script, arguments).toBuilder().cwd(cwd.toString()).build());
  }

  private static void assertDeclined(TestRunner.Started task, String why) {
    assertThat(task.exit().join().peerFault()).contains(why);
    assertThat(task.exit().join().mayHaveRun()).isFalse();
    assertThat(task.run().evicted()).isTrue();
  }

  private static void assertRefused(Runner.Exit exit, String why) {
    assertThat(exit.code()).isEqualTo(126);
    assertThat(exit.reason()).contains(why);
    assertThat(exit.peerFault()).isNull();
  }

  @Test
  void aTeamGetsTheAccountThatThePeerGivesOrAllows() throws IOException {
    assumeTrue(TaskUser.PEER_IS_ROOT);
    try (TestRunner teams = peerWith(List.of("b=daemon", "nobody"), List.of("bin"))) {
      assertEnded(teams.run(WHO), 0, "daemon\n0027\n");
      assertEnded(teams.run(shell("bb", "id -un; umask")), 0, "nobody\n0022\n");
      assertEnded(teams.start(launch(WHO, "bin")).exit().join(), 0, "bin\n0027\n");
      assertDeclined(teams.start(launch(WHO, "daemon")), "no --allow-account daemon");
    }
  }

  @Test
  void aTokensAccountComesFirstWhereItOrItsGroupIsAllowed() throws IOException {
    assumeTrue(TaskUser.PEER_IS_ROOT);
    List<String> allowed = List.of("bin", "@daemon", "@root", "no-such", "@none");
    try (TestRunner people = peerWith(List.of("nobody"), allowed)) {
      assertEnded(
          people.start(launch(as("daemon", WHO), "bin")).exit().join(), 0, "daemon\n0027\n");
      assertEnded(people.run(as("bin", shell("a", "[ $HOME = ~bin ] && [ ! -O $HOME ]"))), 0, "");
      assertDeclined(
          people.start(as("nobody", WHO)), "token's account is nobody, and this peer has no");
      assertDeclined(people.start(as("root", WHO)), "never run as root");
      assertDeclined(people.start(as("no-such", WHO)), "no account named no-such");
    }
  }

  @Test
  void theOwnerOfALocalPoolWorksInTheirOwnFolderAsThemselves() throws IOException {
    Path home = Folders.create(folder.resolve("home"), "rwx------");
    Path project = Folders.create(home.resolve("project"), "rwxr-xr-x");
    if (TaskUser.PEER_IS_ROOT) {
      Files.setAttribute(project, "unix:uid", 1234);
    }
    try (TestRunner local = peerWith(List.of(), List.of())) {
      String build = "touch made $XDG_CACHE_HOME/kept; id -u; umask; [ $HOME = $TMPDIR ]";
      assertEnded(local.run(in(project, Sender.ADMIN, build)), 0, TaskUser.PEER_UID + "\n0022\n");
      assertThat(List.of(project.resolve("made"), home.resolve(".cache/kept")))
          .allMatch(Files::exists);

      Folders.create(local.data, "rwx------");
      String pry = "umount \"$1\" \"$2\"; cat \"$1\" \"$2/store\" \"/proc/1/root$1\"";
      assertThat(local.run(in(project, Sender.ADMIN, pry, local.key, local.data)).output())
          .isEmpty();
    }
  }

  @Test
  void theOwnerGetsTheProgramsOnTheirPath() throws IOException {
    Path bin = Folders.create(folder.resolve("closed"), "rwx------");
    Folders.replace(bin.resolve("uname"), "#!/bin/sh\necho mine", "rwxr-xr-x");
    try (TestRunner local = peerWith(List.of(), List.of())) {
      for (TaskRequest.Builder task :
          List.of(
              TaskRequest.builder("a").command(List.of("uname")),
              TaskRequest.builder("a").command(List.of("sh", "-c", "uname")),
              TaskRequest.builder("a").script("#!/usr/bin/env uname\n"))) {
        task.env(Map.of("PATH", bin + ":/usr/bin:/bin"));
        assertEnded(local.run(TestRunner.sentBy(Sender.ADMIN, task.build())), 0, "mine\n");
      }
      TaskRequest script = TaskRequest.builder("a").script("#!" + bin + "/uname\n").build();
      assertEnded(local.run(TestRunner.sentBy(Sender.ADMIN, script)), 0, "mine\n");
    }
  }

  @Test
  void noOtherTaskOfALocalPoolRunsAsRoot() throws IOException {
    assumeTrue(TaskUser.PEER_IS_ROOT);
    Path closed = Folders.create(folder.resolve("closed"), "rwx------");
    Path open = Folders.create(folder.resolve("open"), "rwxrwxrwx");
    try (TestRunner local = peerWith(List.of(), List.of())) {
      assertEnded(local.run(in(closed, Sender.ADMIN, "echo $USER")), 0, "root\n");
      Path program = Files.copy(Path.of("/usr/bin/whoami"), closed.resolve("whoami"));
      TaskRequest own = TaskRequest.command("a", "key", List.of(program.toString()));
      assertEnded(local.run(TestRunner.sentBy(Sender.ADMIN, own)), 0, "root\n");
      assertEnded(local.run(in(open, Sender.ADMIN, "echo $USER")), 0, "allot-97\n");
      assertEnded(
          local.run(TestRunner.sentBy(Sender.ADMIN, shell("a", "echo $USER"))), 0, "allot-97\n");
      assertRefused(
          local.run(in(closed, new Sender("team", null), "true")), "give --cwd a folder of yours");
    }
    assertRefused(peer.run(in(closed, Sender.ADMIN, "true")), "--lane LANE --account USER");
  }

  @Test
  void aCommandThatIsRefusedAFileIsToldTheWayOut() throws IOException {
    assumeTrue(TaskUser.PEER_IS_ROOT);
    Path closed = Folders.create(folder.resolve("closed"), "rwxr-xr-x");

    assertThat(peer.sh("touch $1/made", closed).reason())
        .contains("its account, allot-97, may be the cause", "--account USER");
    assertThat(peer.sh("touch $1/made; true", closed).reason()).isNull();
    assertThat(peer.sh("cat $1/missing", closed).reason()).isNull();
  }

  @Test
  void aMistakenAccountIsReportedAtOnce() throws IOException {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TaskUsers.parse(List.of("a=root"), List.of(), null))
        .withMessageContaining("never run as root");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TaskUsers.parse(List.of(), List.of("root"), null))
        .withMessageContaining("never run as root");
    assertThatIOException()
        .isThrownBy(() -> TaskUsers.parse(List.of("no-such"), List.of(), null))
        .withMessageContaining("no account named no-such");
    assertThat(
            TaskUsers.parse(List.of(), List.of("no-such", "@none", "@root"), null).unknownAllowed())
        .containsExactly("no-such", "@none");
  }
}
