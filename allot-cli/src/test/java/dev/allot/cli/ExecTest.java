package dev.allot.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ExecRequest;
import dev.allot.api.Sender;
import dev.allot.api.Task;
import dev.allot.cli.local.LocalPool;
import dev.allot.client.AllotClient;
import dev.allot.client.ClientConfig;
import dev.allot.client.RemoteCommand;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code allot exec} on real peers. */
@Tag("sweep")
@Timeout(120)
class ExecTest {
  /** Holds a lock for as long as it lives. */
  private static final String HOLDER = "exec 9>held; flock 9; : >inside; sleep 300";

  @TempDir static Path home;
  private static Shell shell;
  private static LocalPool pool;
  private static AllotClient client;
  @TempDir Path work;
  private String id;

  @BeforeAll
  static void up() throws IOException {
    shell = new Shell(home);
    shell.ok("up --peers 3 --slots 3 --lanes", shell.write("l.yaml", "lanes: {a: {weight: 1}}"));
    pool = LocalPool.open(home.resolve(".local/state/allot/pool"));
    client = new AllotClient(new ClientConfig(pool.urls(), pool.token()));
  }

  @AfterAll
  static void down() {
    shell.ok("down");
  }

  @BeforeEach
  void startTask() throws Exception {
    id = running(shell.ok("submit --lane a --cwd", work.toString(), "--", "sleep", "300"));
  }

  @AfterEach
  void cancelTask() {
    client.cancel(id);
  }

  @Test
  void everyPeerLeadsToTheTaskAndEachEntryIsAudited() {
    for (URI url : pool.urls()) {
      Shell.Outcome outcome =
          shell
              .with("ALLOT_URL", url.toString())
              .with("ALLOT_TOKEN", pool.token())
              .typing("in ")
              .run("exec " + id + " -- sh -c", "cat; echo $ALLOT_TASK_ID; echo err >&2; exit 3");
      assertThat(outcome).isEqualTo(new Shell.Outcome(3, "in " + id + "\n", "err\n"));
    }
    assertThat(shell.ok("audit --subject", id).lines().filter(line -> line.contains("task.exec")))
        .hasSize(3)
        .allMatch(line -> line.contains("sh -c cat;"));
  }

  @Test
  void whatCannotRunExitsWith125AndWhatIsMissingWith127() {
    assertThat(shell.run("exec " + id + " -- no-such").exitCode()).isEqualTo(127);
    assertRefused(shell, "0-0-999", "no task");
    client.cancel(id);
    assertRefused(shell, id, "is not running");
  }

  @Test
  void onlyItsSenderAndTheAdminMayEnterAndNotOnceRevoked() throws Exception {
    Shell sender = withToken("sender --lane a");
    String own = running(sender.ok("submit --lane a -- sleep 300"));
    assertRefused(withToken("reader --lane a --read-only"), own, "read-only");
    assertRefused(withToken("colleague --lane a"), own, "the token that sent it");
    assertRefused(sender, id, "the token that sent it");
    assertThat(shell.ok("audit --subject", own)).doesNotContain("task.exec");
    shell.ok("exec " + own + " -- true");

    var inside = inBackground(() -> sender.run("exec " + own + " -- sh -c", HOLDER));
    shell.ok("exec " + own + " -- sh -c", "until [ -e inside ]; do sleep 0.02; done");
    shell.ok("token revoke sender");
    assertThat(inside.get().exitCode()).isEqualTo(125);
    shell.ok("exec " + own + " -- flock held true");
    client.cancel(own);
  }

  @Test
  void tokensOfOneAccountMayEnterEachOthersTasks() {
    var ann = new Sender("laptop", "ann");
    assertThat(new Sender("desktop", "ann").mayEnterTaskOf(ann)).isTrue();
    assertThat(new Sender("laptop", "bob").mayEnterTaskOf(ann)).isFalse();
    assertThat(new Sender("laptop", null).mayEnterTaskOf(ann)).isFalse();
    assertThat(ann.mayEnterTaskOf(new Sender("ci", null))).isFalse();
    assertThat(ann.mayEnterTaskOf(null)).isFalse();
  }

  @Test
  void aRunningTaskShowsWhatItHasUsed() throws Exception {
    String script =
        "(ulimit -t 1; while :; do :; done); head -c 60M /dev/zero | tail -n 1 | sleep 300";
    String hungry = running(shell.ok("submit --lane a --slots 2 --memory 200M -- sh -c", script));
    await(() -> requireNonNullElse(client.task(hungry).memoryMb(), 0L) >= 60);
    await(() -> client.task(hungry).cpuMs() >= 900);
    assertThat(shell.ok("task", hungry))
        .containsPattern("slots +2\n")
        .containsPattern("\nmemory +6\\d of 200 MiB")
        .containsPattern("peak memory +6\\d MiB");
    assertThat(client.cancel(hungry).memoryMb()).isNull();
  }

  @Test
  void aLongInputComesBackWhole() throws IOException {
    byte[] bytes = new byte[40 << 20];
    new Random(1).nextBytes(bytes);
    var out = new ByteArrayOutputStream();
    try (RemoteCommand cat = exec("cat")) {
      assertThat(cat.run(new ByteArrayInputStream(bytes), out, out).code()).isZero();
    }
    assertThat(Arrays.mismatch(out.toByteArray(), bytes)).isEqualTo(-1);
  }

  @Test
  void aStalledReaderHoldsBackTheInputAndASignalStillArrives() throws Exception {
    var read = new AtomicLong();
    var endless =
        new InputStream() {
          @Override
          public int read() {
            throw new UnsupportedOperationException();
          }

          @Override
          public int read(byte[] into, int from, int length) {
            read.addAndGet(length);
            return length;
          }
        };
    var goOn = new CompletableFuture<Void>();
    var stalled =
        new OutputStream() {
          @Override
          public void write(int ignored) {
            goOn.join();
          }
        };
    try (RemoteCommand cat = exec("trap ': >told; exit 6' INT; cat")) {
      var exit = inBackground(() -> cat.run(endless, stalled, stalled));
      for (long before = 0; before == 0 || read.get() > before; Thread.sleep(500)) {
        before = read.get();
      }
      // All but a MiB of this is what the kernel lets four sockets hold.
      assertThat(read.get()).isLessThan(128 << 20);
      cat.signal("INT");
      await(() -> Files.exists(work.resolve("told")));
      goOn.complete(null);
      assertThat(exit.get().code()).isEqualTo(6);
    }
  }

  @Test
  void aKilledClientTakesItsCommandAlongAndLeavesTheTask() throws Exception {
    Process user = start("exec $ALLOT exec " + id + " -- sh -c '" + HOLDER + "' </dev/zero");
    await(() -> Files.exists(work.resolve("inside")));
    user.destroyForcibly();
    shell.ok("exec " + id + " -- flock held true");
    assertThat(client.task(id).state()).isEqualTo(Task.State.RUNNING);
  }

  @Test
  void theClientsSignalGoesToTheCommand() throws Exception {
    String script = "exec 2>&-; trap \"exit 8\" TERM; : >inside; sleep 300";
    Process user = start("exec $ALLOT exec " + id + " -- sh -c '" + script + "' </dev/null");
    await(() -> Files.exists(work.resolve("inside")));
    user.toHandle().destroy();
    assertThat(user.waitFor()).isEqualTo(8);
  }

  @Test
  void aTerminalPassesOnCtrlCAndItsSizeAndIsLeftAsItWas() throws Exception {
    String session =
        "stty rows 33 cols 91; tty >outer; stty -g >before; $ALLOT exec -t %s -- bash --norc; echo $? >code; stty -g >after"
            .formatted(id);
    Process user = start("exec script -qc '" + session + "' /dev/null >screen");
    type(user, "stty size >first; sh -c ': >inside; exec sleep 300'\n");
    await(() -> Files.exists(work.resolve("inside")));
    type(user, "\u0003");
    start("stty -F $(cat outer) rows 44 cols 120").waitFor();
    type(user, "until [ \"$(stty size)\" = '44 120' ]; do sleep 0.05; done; exit 5\n");
    user.waitFor();
    assertThat(work.resolve("first")).hasContent("33 91");
    assertThat(work.resolve("code")).hasContent("5");
    assertThat(work.resolve("after")).hasSameTextualContentAs(work.resolve("before"));
  }

  private static void type(Process user, String keys) throws IOException {
    user.getOutputStream().write(keys.getBytes(UTF_8));
    user.getOutputStream().flush();
  }

  /** Runs a script in which $ALLOT is the program, as a process of its own. */
  private Process start(String script) throws IOException {
    var builder = new ProcessBuilder("sh", "-c", script).directory(work.toFile());
    String java = ProcessHandle.current().info().command().orElseThrow();
    builder.environment().put("ALLOT", java + " " + Main.class.getName());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put("SHELL", "/bin/sh");
    builder.environment().put("ALLOT_URL", pool.urls().getFirst().toString());
    builder.environment().put("ALLOT_TOKEN", pool.token());
    return builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  private RemoteCommand exec(String script) {
    return client.exec(id, new ExecRequest(List.of("sh", "-c", script), null, null, null));
  }

  private static Shell withToken(String options) {
    return shell
        .with("ALLOT_URL", pool.urls().getFirst().toString())
        .with("ALLOT_TOKEN", shell.ok("token create " + options));
  }

  private static void assertRefused(Shell user, String task, String cause) {
    Shell.Outcome outcome = user.run("exec " + task + " -- true");
    assertThat(outcome.exitCode()).isEqualTo(125);
    assertThat(outcome.err()).contains(cause);
  }

  private static String running(String task) throws Exception {
    await(() -> client.task(task).state() == Task.State.RUNNING);
    return task;
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }

  private static <T> FutureTask<T> inBackground(Callable<T> work) {
    var result = new FutureTask<>(work);
    Thread.ofPlatform().daemon().start(result);
    return result;
  }
}
