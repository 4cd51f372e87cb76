package dev.allot.cli.training;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.allot.api.Lanes;
import dev.allot.api.TaskRequest;
import dev.allot.cli.Main;
import dev.allot.cli.command.Stdio;
import dev.allot.cli.local.LocalPeer;
import dev.allot.cli.local.LocalPool;
import dev.allot.cli.local.PeerSpec;
import dev.allot.cli.local.PoolOptions;
import dev.allot.client.AllotClient;
import dev.allot.client.ClientConfig;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * The training run for the JVM's ahead-of-time caches: a small real pool does some work and loses a
 * peer. This process records what commands need, and the first peer what peers need.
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

  private static final List<String> COMMANDS =
      List.of(
          "submit --lane quick --wait -- echo hello",
          "submit --lane quick --key k --sleep 1ms",
          "submit --lane quick --job j --array 0-9 --wait -- true",
          "task ID",
          "task ID --json",
          "why ID",
          "logs ID",
          "cancel ID",
          "job list",
          "slurm sbatch -A quick -W -a 0-1 -c 2 -t 1 --mem 99 -o /dev/null --export NONE --wrap true",
          "slurm squeue -t all",
          "slurm sacct",
          "slurm sacct -j 1",
          "results --lane quick",
          "status",
          "status --json",
          "peers",
          "lanes",
          "usage",
          "ledger",
          "token list",
          "submit --help",
          "--help");

  private final LocalPool pool;
  private final AllotClient client;

  private Rehearsal(LocalPool pool) {
    this.pool = pool;
    this.client = new AllotClient(new ClientConfig(pool.urls().subList(0, 1), pool.token()));
  }

  /** The arguments are a folder to work in, and the JVM flags that make a peer record. */
  public static void main(String[] arguments) {
    List<String> recording = List.of(arguments).subList(1, arguments.length);
    var recorded = new PeerSpec(SLOTS, List.of(), null, List.of(), recording);
    List<PeerSpec> peers = List.of(recorded, EXTRA, EXTRA, EXTRA);
    Path stateHome = Path.of(arguments[0]);
    Path folder = stateHome.resolve("allot/pool");
    try (var pool = LocalPool.start(folder, LANES, peers, ON_OWN_HOSTS)) {
      new Rehearsal(pool).play(Map.of("XDG_STATE_HOME", stateHome.toString()));
    }
    System.exit(0);
  }

  private void play(Map<String, String> environment) {
    runCommands(environment);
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

  /** Their exit codes do not matter, as a failure trains the JVM too. */
  private void runCommands(Map<String, String> environment) {
    String id = requireNonNull(client.submit(TaskRequest.sleep("quick", null, 1)).id());
    var stdio =
        new Stdio(InputStream.nullInputStream(), OutputStream.nullOutputStream(), System.err);
    for (String command : COMMANDS) {
      new Main(environment, stdio).run(command.replace("ID", id).split(" ", -1));
    }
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
