package dev.allot.cli.training;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.allot.api.Lanes;
import dev.allot.api.TaskRequest;
import dev.allot.cli.local.LocalPeer;
import dev.allot.cli.local.LocalPool;
import dev.allot.cli.local.PeerSpec;
import dev.allot.cli.local.PoolOptions;
import dev.allot.cli.local.Program;
import dev.allot.client.AllotClient;
import dev.allot.client.ClientConfig;
import dev.allot.node.PoolKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The training run for the JVM's ahead-of-time caches: a small real pool does some work and loses a
 * peer. The first peer records what peers need, and each {@link CommandRehearsal} what commands do.
 *
 * <p>The amount of work is fixed, not its time, so a slow machine trains as well as a fast one.
 */
final class Rehearsal {
  private static final int SLOTS = 16;
  private static final int JOB_TASKS = 600;
  private static final int SINGLE_TASKS = 60;

  /** Enough that code which runs once for each counts as hot at the recording peer. */
  private static final int SINGLE_COMMANDS = 400;

  private static final int TASKS_OF_A_SMALL_JOB = 16;
  private static final int TASK_MS = 30;
  private static final Duration EXIT_LIMIT = Duration.ofMinutes(1);

  /** Enough for the recording peer's part of them to make the launcher's code hot. */
  private static final int REAL_COMMANDS = 5_000;

  /** The other peers are cheap, and run the commands even on a host that cannot isolate them. */
  private static final PeerSpec EXTRA =
      new PeerSpec(
          SLOTS, List.of(), null, List.of("--no-isolation"), List.of("-XX:TieredStopAtLevel=1"));

  /** No other program takes a port there while the slow, recording peer starts. */
  private static final PoolOptions ON_OWN_HOSTS =
      new PoolOptions(List.of(), List.of(), false, true, null);

  private static final Lanes.Node TEAM = Lanes.Node.of(1);
  private static final Lanes LANES =
      new Lanes(Map.of("quick", TEAM, "bulk", Lanes.Node.group(3, Map.of("a", TEAM, "b", TEAM))));

  private final Path work;
  private final LocalPool pool;
  private final AllotClient client;

  private Rehearsal(Path work, LocalPool pool) {
    this.work = work;
    this.pool = pool;
    this.client = new AllotClient(new ClientConfig(pool.urls().subList(0, 1), pool.token()));
  }

  /**
   * The argument is a folder to work in, which gets the records {@code peer}, {@code command} and
   * {@code https}.
   */
  public static void main(String[] arguments) throws IOException, GeneralSecurityException {
    Path work = Path.of(arguments[0]);
    var flags = new ArrayList<>(recordingTo(work.resolve("peer")));
    // The rehearsal is short, so the peer counts a method as hot ten times sooner.
    flags.add("-XX:CompileThresholdScaling=0.1");
    var recorded = new PeerSpec(SLOTS, List.of(), null, List.of(), flags);
    List<PeerSpec> peers = List.of(recorded, EXTRA, EXTRA, EXTRA);
    try (var pool = LocalPool.start(work.resolve("allot/pool"), LANES, peers, ON_OWN_HOSTS)) {
      new Rehearsal(work, pool).play();
    }
    System.exit(0);
  }

  private static List<String> recordingTo(Path record) {
    return List.of(
        "-XX:AOTMode=record", "-XX:AOTConfiguration=" + record, "-Xlog:aot*=error:stderr");
  }

  private void play() throws IOException, GeneralSecurityException {
    runCommands();
    runRealCommands();
    startSingleCommands();
    fillPool();
    pool.peers().getLast().kill();
    fillPool();

    // A JVM writes its record as it exits, so this peer alone is not killed.
    LocalPeer recorded = pool.peer(0);
    recorded.stop();
    checkState(recorded.awaitExit(EXIT_LIMIT), recorded.withEndOfLog("did not leave"));
  }

  private void runCommands() throws IOException, GeneralSecurityException {
    String id = requireNonNull(client.submit(TaskRequest.sleep("quick", null, 1)).id());
    var local =
        Map.of("ALLOT_URL", pool.peer(0).url().toString(), "XDG_STATE_HOME", work.toString());
    var plain = CompletableFuture.runAsync(() -> recordCommands(id, "command", local));
    PoolKey key = PoolKey.load(pool.keyFile());
    Path authority = Files.writeString(work.resolve("pool.crt"), key.certificatePem());
    try (var relay = new HttpsRelay(key, pool.peer(1).url())) {
      recordCommands(
          id,
          "https",
          Map.of(
              "ALLOT_URL",
              relay.url(),
              "ALLOT_CA",
              authority.toString(),
              "ALLOT_TOKEN",
              pool.token()));
    }
    plain.join();
  }

  private void recordCommands(String taskId, String name, Map<String, String> environment) {
    Program.run(
        CommandRehearsal.class,
        recordingTo(work.resolve(name)),
        List.of(taskId, name),
        environment);
  }

  private void runRealCommands() {
    TaskRequest command = TaskRequest.command("quick", null, List.of("echo", "hello"));
    String last = client.submit(Collections.nCopies(REAL_COMMANDS, command)).getLast().id();
    client.task(requireNonNull(last), Duration.ofSeconds(20));
  }

  /** Each takes a slot back from a command. In a real pool that is too rare to be compiled soon. */
  private void startSingleCommands() {
    TaskRequest filler =
        TaskRequest.builder("bulk/a").job("filler").command(List.of("sleep", "600")).build();
    client.submit(Collections.nCopies(pool.peers().size() * SLOTS, filler));
    String token = requireNonNull(client.admin().createToken("team", "quick").token());
    var team = new AllotClient(new ClientConfig(client.config().urls(), token));
    for (int task = 0; task < SINGLE_COMMANDS; task++) {
      String job = "job-" + task / TASKS_OF_A_SMALL_JOB;
      var echo = TaskRequest.builder("quick").job(job).command(List.of("echo", "hello")).build();
      int count = task % TASKS_OF_A_SMALL_JOB == 0 ? TASKS_OF_A_SMALL_JOB : 1;
      String last = team.submit(Collections.nCopies(count, echo)).getLast().id();
      team.task(requireNonNull(last), Duration.ofMillis(TASK_MS));
    }
    client.cancelJob("bulk/a", "filler");
  }

  /** Two teams queue more than the pool can run, while a third sends one task at a time. */
  private void fillPool() {
    for (String lane : List.of("bulk/a", "bulk/b")) {
      client.submit(Collections.nCopies(JOB_TASKS, TaskRequest.sleep(lane, null, TASK_MS)));
    }
    String cursor = null;
    for (int task = 0; task < SINGLE_TASKS; task++) {
      String id = requireNonNull(client.submit(TaskRequest.sleep("quick", null, 1)).id());
      client.task(id, Duration.ofMillis(TASK_MS));
      cursor = client.results(null, cursor, Duration.ofMillis(TASK_MS)).next();
    }
  }
}
