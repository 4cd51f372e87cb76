package dev.allot.exec.account;

import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.onHost;
import static dev.allot.exec.TestRunner.shell;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.isolation.Isolation;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Runs a peer under an {@code /etc} of its own, with no name service but the files. */
class EtcMirrorTest extends RunnerCase {
  private static final String OWN_ETC =
      """
      mount -t tmpfs layers $1 && mkdir $1/upper $1/work &&
      mount -t overlay -o lowerdir=/etc,upperdir=$1/upper,workdir=$1/work overlay /etc || exit
      echo 'passwd: files' >/etc/nsswitch.conf; echo old >/etc/replaced; echo old >/etc/removed
      mkdir /etc/deep; ln -s ../../bin/sh /etc/deep/shell; ln -s ../bin/sh /etc/shell
      shift; exec "$@"
      """;

  private static final String WATCH =
      """
      echo ready
      perl -e 'getpwuid($<) or $lost++ until -e "/etc/added"; print $lost + 0, "\\n"'
      cat /etc/replaced /etc/added; readlink /etc/shell; /etc/deep/shell -c 'id -un'
      cat /etc/removed /etc/pool/"pool key" /etc/.host/etc/pool/"pool key" 2>/dev/null
      """;

  private static final String CHANGES =
      """
      cd /etc; for round in $(seq 50); do cp passwd draft; mv draft passwd; done
      rm removed; echo new >draft; mv draft replaced; echo added >draft; mv draft added
      """;

  public static void main(String[] arguments) throws IOException, InterruptedException {
    try (var own = new TestRunner(Path.of("/etc/pool"), Isolation.NAMESPACES)) {
      TestRunner.Started task = own.start(shell("a", WATCH));
      await(() -> !own.printed(task).isEmpty() || task.exit().isDone());
      onHost(CHANGES);
      System.out.print(task.exit().join().output());
    }
  }

  @Test
  void aTaskNeverLosesItsNameAndSeesTheHostsEtcButNoSecret() throws IOException {
    assumeTrue(TaskUser.PEER_IS_ROOT, "only root gives lanes identities");
    String said =
        onHost(
            "script=$1; shift; unshare --mount sh -c \"$script\" sh \"$@\"",
            OWN_ETC,
            Folders.create(folder.resolve("layers"), "rwxr-xr-x"),
            ProcessHandle.current().info().command().orElseThrow(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            EtcMirrorTest.class.getName());
    assumeTrue(!said.startsWith("mount:"), "it cannot mount");

    assertThat(said).endsWith("ready\n0\nnew\nadded\n../bin/sh\nallot-97");
  }
}
