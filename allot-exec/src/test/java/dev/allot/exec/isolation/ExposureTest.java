package dev.allot.exec.isolation;

import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.shell;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.env.Runner;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.TaskUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a running task can read of the files that come after it. */
class ExposureTest extends RunnerCase {
  private static final String UNTIL_GO = "echo; until [ -e $1/go ]; do sleep 0.01; done; ";

  @Test
  void aLaterPoolMakesItsKeyOnlyOnceItIsCovered() throws IOException {
    assertThat(tell(Isolation.NAMESPACES)).isEqualTo("made, unread, made again, unread");
  }

  @Test
  @Tag("sweep")
  void underLandlockALaterPoolIsRefusedUntilTheTasksThatCouldReadItHaveEnded() throws IOException {
    assumeTrue(Isolation.LANDLOCK.problem() == null);

    assertThat(tell(Isolation.LANDLOCK)).isEqualTo("refused, unread, made again, unread");
  }

  /** The task reads without pause, and every mode lets it. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path folder = Path.of(arguments[1]);
    Path later = Folders.create(folder.resolve("work"), "rwxr-xr-x").resolve("later");
    String pry = "echo; until [ -e $1/$2 ]; do read key <$1/work/later/key && echo $key; done";
    List<String> story = new ArrayList<>();
    try (var peer = new TestRunner(folder.resolve("pool/first"), Isolation.valueOf(arguments[0]))) {
      for (String step : List.of("made", "made again")) {
        String done = "done" + story.size();
        TestRunner.Started task = peer.start(shell("a", pry, folder, done));
        await(() -> !peer.printed(task).isEmpty());
        Folders.wipe(later);
        try {
          Exposure.awaitHidden(Folders.create(later, "rwxr-xr-x"));
          Folders.replace(later.resolve("key"), "SECRET\n", "rw-r--r--");
          story.add(step);
        } catch (IOException _) {
          story.add("refused");
        }
        Thread.sleep(50);
        Files.createFile(folder.resolve(done));
        story.add(task.exit().join().output().contains("SECRET") ? "read" : "unread");
      }
    }
    System.out.print(String.join(", ", story));
  }

  /** With a list of secrets of its own, as other tests' tasks would hold it up. */
  private String tell(Isolation isolation) throws IOException {
    assumeTrue(TaskUser.PEER_IS_ROOT);
    String ownList = "mount -t tmpfs own /var/tmp && exec \"$@\"";
    List<String> command =
        new ArrayList<>(List.of("unshare", "--mount", "sh", "-c", ownList, "sh"));
    command.addAll(TestRunner.java(ExposureTest.class, isolation, folder));
    Process process =
        new ProcessBuilder(command).redirectError(folder.resolve("log").toFile()).start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }

  @Test
  void underLandlockATaskThatIsRefusedAReplacedFileSaysWhy()
      throws IOException, InterruptedException {
    assumeTrue(Isolation.LANDLOCK.problem() == null);
    Path settings = Folders.replace(folder.resolve("settings"), "old", "rw-r--r--");
    try (var fenced = new TestRunner(folder.resolve("pool/first"), Isolation.LANDLOCK)) {
      TestRunner.Started task = fenced.start(shell("a", UNTIL_GO + "cat $1/settings", folder));
      await(() -> !fenced.printed(task).isEmpty());
      // Past the tick of the files' clock in which it began.
      Thread.sleep(30);
      Path next = Folders.replace(folder.resolve("next"), "new", "rw-r--r--");
      Files.move(next, settings, StandardCopyOption.ATOMIC_MOVE);
      Files.createFile(folder.resolve("go"));
      Runner.Exit exit = task.exit().join();

      assertThat(exit.code()).isOne();
      assertThat(exit.reason()).startsWith(settings + " was made or replaced after it began");
      assertThat(fenced.said("cat $1", settings)).isEqualTo("new");
      assertThat(String.valueOf(fenced.sh("cat \"$1\"", fenced.key).reason()))
          .doesNotContain("after it began");
    }
  }
}
