package dev.allot.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Task;
import dev.allot.cli.command.Stdio;
import dev.allot.cli.local.LocalPeer;
import dev.allot.cli.local.LocalPool;
import dev.allot.client.AllotClient;
import dev.allot.client.ClientConfig;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the command line takes from the machine that it runs on. */
@Timeout(180)
class LocalPoolTest {
  @TempDir static Path home;
  private static Shell shell;
  private static LocalPool pool;

  @BeforeAll
  static void up() {
    shell = new Shell(home);
    shell.ok("up --peers 3 -- --label x --device gpu=0,1");
    pool = LocalPool.open(home.resolve(".local/state/allot/pool"));
  }

  @AfterAll
  static void down() {
    shell.ok("down --dir", pool.dir().toString());
    boolean gone = !Files.exists(pool.dir());
    shell.ok("down");
    assertThat(gone).isTrue();
  }

  @Test
  @Tag("sweep")
  void noTwoTasksGetOneDevice() throws IOException {
    Path work = Files.createDirectory(home.resolve("work"));

    shell.ok(
        "submit --lane batch --array 1-6 --needs x --device gpu=1 --wait --cwd",
        work.toString(),
        "--",
        "sh",
        "-c",
        "mkdir $CUDA_VISIBLE_DEVICES && sleep 1 && rmdir $CUDA_VISIBLE_DEVICES");
  }

  @Test
  void logsPrintsWhatAnEarlierAttemptWroteToItsFile(@TempDir Path dir) throws IOException {
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxrwxrwx"));
    String script = "echo try $ALLOT_ATTEMPT; [ $ALLOT_ATTEMPT = 2 ]";
    String submit = "submit --lane batch --retries 1 --wait --cwd " + dir;
    shell.ok(submit + " --job twice --stdout out -- sh -c", script);
    shell.ok(submit + " --stdout all --append -- sh -c", script);

    assertThat(dir.resolve("out")).hasContent("try 2");
    assertThat(shell.ok("logs twice --attempt 1")).isEqualTo("try 1");
    assertThat(dir.resolve("all")).hasContent("try 1\ntry 2");
  }

  @Test
  void takingDownACopyLeavesTheOriginalsPeers() throws IOException {
    Path copy = Files.createDirectories(home.resolve("copy/pool"));
    for (String file : List.of("pool.json", "peer-0/pid", "peer-1/pid", "peer-2/pid")) {
      Files.createDirectories(copy.resolve(file).getParent());
      Files.copy(pool.dir().resolve(file), copy.resolve(file));
    }

    shell.ok("down --dir", home.resolve("copy").toString());

    assertThat(copy).doesNotExist();
    assertThat(pool.peers()).allMatch(LocalPeer::isAlive);
  }

  @Test
  void aCopyIsNotReportedUpWhileTheOriginalRuns(@TempDir Path other) throws IOException {
    Path copy = Files.createDirectories(other.resolve("pool"));
    Files.copy(pool.dir().resolve("pool.json"), copy.resolve("pool.json"));

    assertThat(new Shell(other).fails("up --dir", other.toString()))
        .contains("stop the original first");
  }

  @Test
  void upRefusesAPoolThatRunsAnotherRelease() throws IOException {
    Path format = pool.peer(0).dataDir().resolve("format");
    String current = Files.readString(format);
    Files.writeString(format, "allot data format 3\n");
    try {
      assertThat(shell.fails("up"))
          .contains("another release", "kill " + pool.peer(0).process().orElseThrow().pid());
    } finally {
      Files.writeString(format, current);
    }
  }

  @Test
  @Tag("sweep")
  void aStoppedPoolStartsInAnotherFolder(@TempDir Path other) throws IOException {
    Shell second = new Shell(other);
    Path first = other.resolve("first");
    Path moved = other.resolve("moved");
    second.ok("up --peers 3 --dir", first.toString());
    LocalPool.open(first.resolve("pool")).peers().forEach(LocalPeer::kill);
    Files.move(first, moved);
    try {
      second.ok("up --dir", moved.toString());
      second.ok("submit --lane batch --wait -- true");
    } finally {
      second.ok("down --dir", moved.toString());
    }
  }

  @Test
  void aMakeWithinAMakeGetsItsOptionsAndVariables() {
    String flags =
        "n -j32 --jobserver-auth=3,4 -- MODE=a\\ b .SHELLFLAGS=submit\\ --wait\\ --\\ sh\\ -c SHELL=allot";

    assertThat(
            shell.with("MAKEFLAGS", flags).ok("submit --lane batch --wait -- printenv MAKEFLAGS"))
        .isEqualTo("n -- MODE=a\\ b");
  }

  @Test
  void itGetsThemHoweverTheRecipeWasGivenItsCommand() {
    Shell line = shell.with("ALLOT_MAKE_TARGET", "clean").with("MAKEFLAGS", "n -j4");

    assertThat(line.ok("submit --lane batch --wait -- printenv MAKEFLAGS")).isEqualTo("n");
  }

  @Test
  void sigquitEndsALineOfMakeThoughJavaOutlivesIt(@TempDir Path jdk)
      throws IOException, InterruptedException {
    Path java = Files.createDirectory(jdk.resolve("bin")).resolve("java");
    Files.writeString(
        java,
        """
        #!/bin/bash
        trap '' QUIT
        trap 'exit 43' TERM
        sleep 1; kill -QUIT 0
        for _ in {1..100}; do sleep 0.1; done
        """);
    assertThat(java.toFile().setExecutable(true)).isTrue();
    var start =
        new ProcessBuilder(
            "setsid", "--wait", "env", "--default-signal", "../packaging/bin/allot", "submit");
    start.environment().put("ALLOT_JAVA_HOME", jdk.toString());
    start.environment().put("ALLOT_MAKE_TARGET", "out");

    assertThat(start.start().waitFor()).isEqualTo(43);
  }

  @Test
  void theStartScriptLeavesTheCallersVariablesAlone(@TempDir Path jdk)
      throws IOException, InterruptedException {
    Path java = Files.createDirectory(jdk.resolve("bin")).resolve("java");
    Files.writeString(java, "#!/bin/sh\necho $home $java $class_path $flags $collectors $chosen\n");
    assertThat(java.toFile().setExecutable(true)).isTrue();
    var start = new ProcessBuilder("../packaging/bin/allot", "submit");
    start.environment().put("ALLOT_JAVA_HOME", jdk.toString());
    List.of("home", "java", "class_path", "flags", "collectors", "chosen")
        .forEach(name -> start.environment().put(name, "mine"));

    Process process = start.start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .isEqualTo("mine mine mine mine mine mine\n");
    assertThat(process.waitFor()).isZero();
  }

  @Test
  void theMakeRecipeKeepsAMakefilesStrictShell(@TempDir Path dir)
      throws IOException, InterruptedException {
    Process process =
        make(
            dir,
            "SHELL := bash -o pipefail\n.SHELLFLAGS := -e -c\nout:\n\t@echo $$MAKEFLAGS; false | cat; true\n");

    assertThat(process.inputReader().readLine()).isEqualTo("-- MODE=x");
    assertThat(process.waitFor()).isEqualTo(2);
  }

  @Test
  void anInterruptedMakeLeavesNoTaskAndNoHalfMadeTarget(@TempDir Path dir)
      throws IOException, InterruptedException {
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxrwxrwx"));
    Process process =
        make(
            dir,
            "out:\n\t@trap 'echo late >>$@; exit 1' TERM; echo early >$@; echo $$ALLOT_TASK_ID; sleep 600\n");
    String id = process.inputReader().readLine();

    // Make passes SIGTERM on to its lines.
    process.toHandle().destroy();
    process.waitFor();

    Task task = new AllotClient(new ClientConfig(pool.urls(), pool.token())).task(id);
    assertThat(task.state()).isEqualTo(Task.State.CANCELLED);
    assertThat(dir.resolve("out")).doesNotExist();
    assertThat(dir.resolve("out.interrupted-" + id)).content().endsWith("late\n");
  }

  @Test
  @Tag("sweep")
  void norDoesItLeaveTheOthersOfAGroup(@TempDir Path dir) throws IOException, InterruptedException {
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxrwxrwx"));
    Process process =
        make(
            dir,
            "out log &:\n\t@trap 'echo late >>log; exit 1' TERM; echo early >out; echo begun; sleep 600\n");
    process.inputReader().readLine();

    process.toHandle().destroy();
    process.waitFor();

    assertThat(dir.resolve("log")).doesNotExist();
  }

  @Test
  @Tag("sweep")
  void norThoseOfAPatternRuleAndAskingMakeForThemRunsNoRecipe(@TempDir Path dir)
      throws IOException, InterruptedException {
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxrwxrwx"));
    Files.writeString(dir.resolve("in.src"), "source");
    Files.writeString(dir.resolve("rules.mk"), "SUFFIX += $(MODE)\n");
    Process process =
        make(
            dir,
            """
            include rules.mk
            all: in.out
            %.out %.$(SUFFIX): %.src
            \t+@echo once >>runs; trap 'echo late >>in.x; exit 1' TERM; echo $$ALLOT_TASK_ID; sleep 600
            """);
    String id = process.inputReader().readLine();

    process.toHandle().destroy();
    process.waitFor();

    assertThat(dir.resolve("in.x")).doesNotExist();
    assertThat(dir.resolve("in.x.interrupted-" + id)).hasContent("late\n");
    assertThat(dir.resolve("in.src")).exists();
    assertThat(dir.resolve("runs")).hasContent("once\n");
  }

  @Test
  @Tag("sweep")
  void theNextMakeTakesBackALineThatTheLastOneLostSightOf(@TempDir Path dir)
      throws IOException, InterruptedException {
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxrwxrwx"));
    String makefile =
        """
        .DELETE_ON_ERROR:
        out its\\ log &:
        \t@echo $$ALLOT_TASK_ID; until [ -e go ]; do sleep 0.1; done; echo first >$@; echo a >>'its log'
        \t@echo second >>$@
        """;
    String token = shell.ok("token create maker --lane batch").strip();
    Process first = make(dir, makefile, token);
    String id = first.inputReader().readLine();
    // As in an outage, the line can neither follow its task nor cancel it.
    shell.ok("token revoke maker");
    assertThat(first.waitFor()).isEqualTo(2);
    Files.createFile(dir.resolve("go"));
    var _ = new AllotClient(new ClientConfig(pool.urls(), pool.token())).await(id);

    assertThat(make(dir, makefile, token).waitFor()).as("while it still cannot").isEqualTo(2);
    assertThat(make(dir, makefile).waitFor()).isZero();
    assertThat(dir.resolve("out")).hasContent("first\nsecond\n");
    assertThat(dir.resolve("out.interrupted-" + id)).hasContent("first\n");
    assertThat(dir.resolve("its log")).hasContent("a\n");
    assertThat(make(dir, makefile).inputReader().readLine()).contains("up to date");
  }

  @Test
  @Tag("sweep")
  void aKilledLineLeavesNoHalfMadeTarget(@TempDir Path dir)
      throws IOException, InterruptedException {
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxrwxrwx"));

    assertThat(make(dir, "out:\n\t@echo half >$@; sh -c 'kill -9 $$$$'; exit $$?\n").waitFor())
        .isEqualTo(2);
    assertThat(dir.resolve("out")).doesNotExist();

    Process cancelled =
        make(dir, "out:\n\t@trap 'exit 1' TERM; echo half >$@; echo $$ALLOT_TASK_ID; sleep 600\n");
    shell.ok("cancel", cancelled.inputReader().readLine());
    assertThat(cancelled.waitFor()).isEqualTo(2);
    assertThat(dir.resolve("out")).doesNotExist();

    assertThat(make(dir, "out:\n\t@echo log >$@; exit 1\n").waitFor()).isEqualTo(2);
    assertThat(dir.resolve("out")).as("as under a local make").hasContent("log\n");
  }

  @Test
  @Tag("sweep")
  void aKilledLineLeavesNoTargetThatAnEarlierLineBegan(@TempDir Path dir)
      throws IOException, InterruptedException {
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxrwxrwx"));
    String killed = "\t@sh -c 'kill -9 $$$$'; exit $$?\n";

    assertThat(make(dir, "it's:\n\t@echo half >\"$@\"\n" + killed).waitFor()).isEqualTo(2);
    assertThat(dir.resolve("it's")).doesNotExist();

    Files.writeString(dir.resolve("it's"), "whole");
    assertThat(make(dir, ".PHONY: it's\nit's:\n\t@true\n" + killed).waitFor()).isEqualTo(2);
    assertThat(dir.resolve("it's")).as("which no line changed").hasContent("whole");
  }

  @Test
  @Tag("sweep")
  void norDoesALineWhoseOwnProcessIsToldToEnd(@TempDir Path dir)
      throws IOException, InterruptedException {
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxrwxrwx"));
    Process process = make(dir, "out:\n\t@echo half >$@\n\t@echo begun; sleep 600\n");
    process.inputReader().readLine();

    process.children().forEach(ProcessHandle::destroy);

    assertThat(process.waitFor()).isEqualTo(2);
    assertThat(dir.resolve("out")).doesNotExist();
  }

  @Test
  @Tag("sweep")
  void aLineWhoseFailureMakeIgnoresKeepsItsTarget(@TempDir Path dir)
      throws IOException, InterruptedException {
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxrwxrwx"));
    String recipe =
        "out:\n\t-@echo 1 >$@; exit 137\n\t-@echo 2 >>$@; exit 255\n\t-@echo 3 >>$@; exit 137\n";

    assertThat(make(dir, recipe).waitFor()).isZero();
    assertThat(dir.resolve("out")).hasContent("1\n2\n3\n");
  }

  @Test
  @Tag("sweep")
  void aShellFunctionRunsBesideMakeAndALineKnowsItsLevel(@TempDir Path dir)
      throws IOException, InterruptedException {
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxrwxrwx"));
    Process process =
        make(
            dir,
            "WHERE = $(shell echo $${ALLOT_LANE:-here})\nout:\n\t@echo $(WHERE) $$ALLOT_LANE $$MAKELEVEL\n");

    assertThat(process.inputReader().readLine()).isEqualTo("here batch 1");
    assertThat(process.waitFor()).isZero();
  }

  private Process make(Path dir, String makefile) throws IOException {
    return make(dir, makefile, pool.token());
  }

  private Process make(Path dir, String makefile, String token) throws IOException {
    String recipe =
        Files.readAllLines(Path.of("../examples/README.md")).stream()
            .filter(line -> line.startsWith("make -j"))
            .findFirst()
            .orElseThrow();
    Path allot = dir.resolve("allot");
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Files.writeString(
        allot, "#!/bin/sh\nexec %s %s \"$@\"\n".formatted(java, Main.class.getName()));
    assertThat(allot.toFile().setExecutable(true)).isTrue();
    Files.writeString(dir.resolve("Makefile"), makefile);
    Files.copy(Path.of("../examples/make/pool.mk"), dir.resolve("pool.mk"), REPLACE_EXISTING);
    var make = new ProcessBuilder("sh", "-c", "exec " + recipe + " MODE=x").directory(dir.toFile());
    make.environment().clear();
    make.environment().putAll(shell.variables());
    make.environment().put("ALLOT_TOKEN", token);
    make.environment().put("PATH", dir + ":/usr/bin:/bin");
    make.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return make.start();
  }

  @Test
  void aTaskIsNotHeldForAReaderThatHasGivenUp() {
    String script = "echo begun; head -c 20000000 /dev/zero";
    var closed =
        new OutputStream() {
          @Override
          public void write(int b) throws IOException {
            throw new IOException("the reader has gone");
          }
        };
    new Main(
            shell.variables(),
            new Stdio(InputStream.nullInputStream(), closed, OutputStream.nullOutputStream()))
        .run("submit", "--lane", "batch", "--key", "left:1", "--wait", "--", "sh", "-c", script);

    Task task = new AllotClient(new ClientConfig(pool.urls(), pool.token())).await("left:1");
    assertThat(task.result().chargedMs()).isLessThan(45_000);
  }

  @Test
  void outputThatGoesToHeadEndsWithoutAMessage() {
    var head =
        new OutputStream() {
          @Override
          public void write(int b) throws IOException {
            throw new IOException("Broken pipe");
          }
        };
    var err = new ByteArrayOutputStream();
    new Main(shell.variables(), new Stdio(InputStream.nullInputStream(), head, err))
        .run("submit", "--lane", "batch", "--wait", "--", "seq", "1000");

    assertThat(err.toString(UTF_8)).doesNotContain("Broken pipe", "may go on");
  }
}
