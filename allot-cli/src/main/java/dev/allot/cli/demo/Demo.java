package dev.allot.cli.demo;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Lanes;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.cli.local.LocalPeer;
import dev.allot.cli.local.LocalPool;
import dev.allot.cli.local.LocalPoolException;
import dev.allot.cli.local.PeerSpec;
import dev.allot.cli.output.ProgressBar;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import dev.allot.client.ClientConfig;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Two teams fill a pool, a peer is killed, and the promises are checked from the client's side. */
public final class Demo {
  private static final int PEERS = 5;
  private static final int SLOTS = 8;
  private static final int TASKS_PER_TEAM = 1_500;
  private static final long TASK_MS = 300;
  private static final int RESULTS_BEFORE_KILL = 800;
  private static final Duration TIME_LIMIT = Duration.ofMinutes(5);
  private static final String HEAVY = "search";
  private static final String LIGHT = "reports";
  private static final Lanes LANES =
      new Lanes(Map.of(HEAVY, Lanes.Node.of(3), LIGHT, Lanes.Node.of(1)));

  private final LocalPool pool;
  private final PrintWriter out;
  private final PrintWriter err;

  public Demo(LocalPool pool, PrintWriter out, PrintWriter err) {
    this.pool = pool;
    this.out = out;
    this.err = err;
  }

  /** Returns whether each task got one result and the ledger balanced. */
  public boolean run() {
    say("Starting " + PEERS + " peer processes with " + SLOTS + " slots each.");
    pool.found(LANES, Collections.nCopies(PEERS, PeerSpec.withSlots(SLOTS)));
    var client = new AllotClient(new ClientConfig(pool.urls(), pool.token()));

    say(
        "Teams %s (weight 3) and %s (weight 1) each send %s tasks of %d ms."
            .formatted(HEAVY, LIGHT, Text.count(TASKS_PER_TEAM), TASK_MS));
    Set<String> accepted = submit(client);
    long backloggedFromMs = System.currentTimeMillis();
    List<Task> results = collect(client, accepted.size());

    var findings = new DemoFindings(results, out);
    findings.printShares(LANES, backloggedFromMs, nearlyOutOfWorkAtMs(results, backloggedFromMs));
    boolean oneResultEach = findings.printResults(accepted);
    boolean balanced = findings.printLedger(client.ledger());
    return oneResultEach && balanced;
  }

  private static Set<String> submit(AllotClient client) {
    List<TaskRequest> tasks =
        IntStream.range(0, 2 * TASKS_PER_TEAM)
            .mapToObj(i -> TaskRequest.sleep(i % 2 == 0 ? HEAVY : LIGHT, null, TASK_MS))
            .toList();
    var ids = new HashSet<String>();
    for (Submission submission : client.submit(tasks)) {
      if (submission.id() == null) {
        throw new LocalPoolException("a task was not accepted: " + submission);
      }
      ids.add(submission.id());
    }
    return ids;
  }

  private List<Task> collect(AllotClient client, int total) {
    var results = new ArrayList<Task>();
    Instant deadline = Instant.now().plus(TIME_LIMIT);
    boolean killed = false;
    try (var progress = new ProgressBar(err, "finished", total)) {
      Iterator<ResultPage> feed = client.follow(null, null).iterator();
      while (results.size() < total && Instant.now().isBefore(deadline)) {
        results.addAll(feed.next().tasks());
        if (!killed && results.size() >= RESULTS_BEFORE_KILL) {
          progress.clear();
          kill(pool.peer(0));
          killed = true;
        }
        progress.show(results.size());
      }
    }
    return results;
  }

  private void kill(LocalPeer victim) {
    victim.kill();
    say(
        "Killed "
            + victim
            + ", a founder, with SIGKILL. Its tasks run again once the others remove it.");
  }

  /** Shares mean something only while both teams have work, and the heavy one runs out first. */
  private static long nearlyOutOfWorkAtMs(List<Task> results, long fromMs) {
    return results.stream()
        .filter(task -> task.lane().equals(HEAVY))
        .mapToLong(task -> requireNonNull(task.result()).finishedAtMs())
        .sorted()
        .limit(TASKS_PER_TEAM * 4 / 5)
        .max()
        .orElse(fromMs);
  }

  private void say(String line) {
    out.println(line);
    out.flush();
  }
}
