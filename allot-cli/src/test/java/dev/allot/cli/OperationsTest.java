package dev.allot.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.allot.cli.local.LocalPeer;
import dev.allot.cli.local.LocalPool;
import dev.allot.node.Node;
import dev.allot.node.PoolKey;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator's day with four real peers, of which fewer and fewer are left. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OperationsTest {
  @TempDir static Path home;
  private static Shell shell;
  private static LocalPool pool;

  @BeforeAll
  static void up() throws IOException {
    shell = new Shell(home);
    String lanes = shell.write("lanes.yaml", "lanes: {batch: {weight: 1}, web: {weight: 1}}");
    shell.ok("up --peers 4 --slots 1 --lanes", lanes);
    pool = LocalPool.open(home.resolve(".local/state/allot/pool"));
  }

  @AfterAll
  static void down() {
    shell.ok("down");
  }

  private static String until(Shell shell, String command, Predicate<Shell.Outcome> wanted)
      throws InterruptedException {
    Shell.Outcome outcome = shell.run(command);
    while (!wanted.test(outcome)) {
      Thread.sleep(100);
      outcome = shell.run(command);
    }
    return outcome.out();
  }

  @Test
  @Order(1)
  @Tag("sweep")
  void aTeamSeesTheSlotsThatOthersUseAndTheAdminWhoIsSlowedForIt() throws InterruptedException {
    Shell team = shell.with("ALLOT_TOKEN", shell.ok("token create web --lane web"));
    shell.ok("submit --lane batch --job full --array 1-4 --sleep 10m");

    assertThat(until(team, "status", status -> status.out().contains("4 of 4 in use")))
        .doesNotContain("batch");

    team.ok("submit --lane web --job back --array 1-2 --sleep 10m");
    assertThat(until(shell, "status", status -> status.out().contains("slowed for web")))
        .containsPattern("SLOWED\\s*\\n(.*\\n)?batch .* [12] +slowed for web");
    shell.ok("job cancel back");
    shell.ok("job cancel full");
  }

  @Test
  @Order(2)
  void usageNamesItsLongestPeriod() {
    assertThat(shell.fails("usage --since 3000d")).contains("since: must be at most 400d ago");
  }

  @Test
  @Order(2)
  void oneThatAnswersAtAnothersUrlDoesNotVouchForItsKeys() throws IOException {
    LocalPeer unasked = pool.peer(1);
    byte[] listing =
        shell
            .ok("peers --json")
            .replace(unasked.url() + "\"", pool.peer(0).url() + "\"")
            .getBytes(UTF_8);
    var lister = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    lister.createContext(
        "/v1/peers",
        exchange -> {
          exchange.sendResponseHeaders(200, listing.length);
          exchange.getResponseBody().write(listing);
          exchange.close();
        });
    lister.start();
    try {
      String url = "http://127.0.0.1:" + lister.getAddress().getPort();
      Shell.Outcome keys = shell.with("ALLOT_URL", url).run("keys --key " + pool.keyFile());

      assertThat(keys.exitCode()).as("%s", keys).isNotZero();
      assertThat(keys.err()).contains(unasked.address() + ": another peer answers");
      assertThat(keys.out()).containsPattern("unknown +1 +" + unasked.address());
    } finally {
      lister.stop(0);
    }
  }

  @Test
  @Order(3)
  @Tag("sweep")
  void thePoolKeyIsReplacedUnderARunningTask() throws Exception {
    String id = shell.ok("submit --lane batch --sleep 10m");
    until(shell, "task " + id, task -> task.out().contains("running"));
    String old = Files.readString(pool.keyFile());
    String oldFile = shell.write("old.key", old);
    String nextId = PoolKey.generate(home.resolve("next.key")).ids().getFirst();
    String next = Files.readString(home.resolve("next.key"));
    List<String> before = shell.ok("peers").lines().toList();

    for (String step : List.of(old + next, next + old, next)) {
      String check = "keys --key " + shell.write("step.key", step);
      assertThat(shell.fails(check)).contains("not every peer", nextId);
      Files.writeString(pool.keyFile(), step);
      until(shell, check, keys -> keys.exitCode() == 0);
      shell.ok("submit --lane web --array 1-8 --wait --sleep 1ms --job", "step" + step.hashCode());
    }

    assertThat(shell.ok("keys")).containsPattern(nextId + " +4 ");
    assertThat(shell.fails("status --key", oldFile)).contains("token is wrong");
    assertThat(shell.ok("task --json", id)).contains("\"running\"", "\"attempts\":1");
    assertThat(shell.ok("peers").lines()).containsExactlyElementsOf(before);
    shell.ok("cancel", id);
  }

  @Test
  @Order(4)
  void aCordonedHostStartsNothingUntilItIsLetInAgain() throws Exception {
    assertThat(shell.ok("cordon", Node.machineName()).lines()).hasSize(4);
    String id = shell.ok("submit --lane batch --sleep 1ms");

    assertThat(shell.ok("peers").lines().skip(1)).allMatch(line -> line.contains(" cordoned "));
    assertThat(shell.ok("status")).contains("4 on peers that start nothing", "allot uncordon");
    assertThat(shell.ok("why", id)).contains("cordoned");
    assertThat(shell.fails("cordon nowhere")).contains("no peer is called 'nowhere'");

    assertThat(shell.ok("uncordon", Node.machineName())).contains("takes tasks again");
    until(shell, "task " + id, task -> task.out().contains("succeeded"));
  }

  @Test
  @Order(5)
  void aPeerIsDrainedByANameThatPeersShows() throws Exception {
    LocalPeer leaver = pool.peer(3);
    assertThat(shell.ok("peers")).contains(Node.machineName(), leaver.url().toString());
    assertThat(shell.fails("drain", Node.machineName())).contains("4 peers", leaver.address());

    shell.ok("submit --lane batch --job last --array 1-4 --sleep 10m");
    until(shell, "status", status -> status.out().contains("4 of 4 in use"));

    assertThat(shell.ok("drain", leaver.address()).lines())
        .hasSize(2)
        .last()
        .asString()
        .contains("last:");

    assertThat(until(shell, "status", status -> status.out().contains("draining")))
        .contains("4 of 4 in use; 1 on peers that start nothing new");
    shell.ok("job cancel last");
    assertThat(until(shell, "peers", peers -> !peers.out().contains(leaver.address())).lines())
        .hasSize(1 + 3);
  }

  @Test
  @Order(6)
  @Tag("sweep")
  void aBacklogThatIsOutOfReachIsUnknown() throws InterruptedException {
    shell.ok("submit --lane batch --job stuck --array 1-50 --needs gpu --sleep 1ms");
    until(shell, "status", status -> status.out().contains("50 tasks"));
    pool.peer(1).kill();
    pool.peer(2).kill();
    Shell last = shell.with("ALLOT_URL", pool.peer(0).url().toString());

    String status = until(last, "status", each -> each.out().contains("out of reach"));

    assertThat(status)
        .containsPattern("backlog +unknown")
        .contains("unknown of 3 in use")
        .containsPattern("batch +unknown +unknown +unknown");
    assertThat(last.ok("status --json"))
        .contains("{\"lane\":\"batch\"}")
        .doesNotContain("slots_in_use");
    assertThat(last.ok("ledger")).containsPattern("spent +unknown");
    until(
        last,
        "peers",
        peers -> peers.out().lines().filter(line -> line.contains(" up ")).count() == 1);
  }
}
