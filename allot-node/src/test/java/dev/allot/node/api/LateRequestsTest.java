package dev.allot.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.node.http.Route;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every route that changes anything has a defence against a copy that comes late. */
@Timeout(60)
class LateRequestsTest {
  private static final Map<String, String> WITHOUT_REVISION =
      Map.ofEntries(
          Map.entry("/v1/conflicts", "changes nothing"),
          Map.entry("/v1/lanes/preview", "changes nothing"),
          Map.entry("/v1/tasks", "names keys and parts"),
          Map.entry("/v1/tasks/{id}/cancel", "names a task, which never starts again"),
          Map.entry("/v1/tasks/{id}/exec", "runs nothing until its caller says so again"),
          Map.entry("/v1/tasks/{id}/requeue", "names an attempt"),
          Map.entry("/v1/files/pieces/{digest}", "names its content"),
          Map.entry("/v1/files/sets/{digest}", "names its content"),
          Map.entry("/v1/restart", "names an epoch"),
          Map.entry("/v1/stop", "names an epoch"),
          Map.entry("/v1/stops/cancel", "names an epoch"),
          Map.entry("/v1/recover", "names a peer and an epoch"),
          Map.entry("/v1/drain", "names a peer"),
          Map.entry("/v1/workers/{peer}/drain", "names a peer"),
          Map.entry("/v1/init", "acts only where there is no pool"),
          Map.entry("/v1/backup/leases/{lease}", "names a lease, which lapses"),
          Map.entry("/v1/backup/objects", "names its content"),
          Map.entry("/v1/backup/objects/missing", "acts only on a store that has no pool"),
          Map.entry("/v1/backup/objects/filled", "acts only on a store that is being filled"),
          Map.entry("/v1/backup/objects/small", "changes nothing, or names its content"),
          Map.entry("/v1/backup/saved", "names a backup"),
          Map.entry("/v1/restore", "acts only where there is no pool"),
          Map.entry("/v1/refill", "acts only on shards that have no rows"),
          Map.entry("/v1/restore/{backup}/shards/{shard}", "names a backup and a page"),
          Map.entry("/v1/restore/{backup}/finish", "names a backup"));

  private TestServer server;

  @BeforeEach
  void start() throws IOException {
    server = new TestServer("127.0.0.1");
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void aNewRouteTakesARevisionOrSaysWhyItNeedsNone() {
    assertThat(server.routes)
        .filteredOn(
            route -> !route.method().equals(HttpMethod.GET) && !route.query().contains("revision"))
        .map(Route::path)
        .hasSameElementsAs(WITHOUT_REVISION.keySet());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"jobs/cancel", "jobs/change", "jobs/close", "jobs/rerun", "tasks/1/signal"})
  void theRevisionReachesThePool(String path) {
    String body =
        path.endsWith("signal") ? "{\"signal\": \"HUP\"}" : "{\"lane\": \"a\", \"job\": \"j\"}";

    assertThat(post(path + "?revision=seen", body)).isEqualTo(200);
    assertThat(server.pool.revisions).containsExactly("seen");
  }

  @Test
  void aDrainOrRecoveryThatWasMeantForAnEarlierPeerOrEpochDoesNothing() {
    assertThat(post("drain", "{\"peer\": \"earlier\"}")).isEqualTo(412);
    assertThat(post("recover", "{\"confirm\": true, \"epoch\": 999}")).isEqualTo(412);

    assertThat(server.draining).isFalse();
    assertThat(server.pool.asked).isEmpty();
  }

  private int post(String path, String body) {
    return server.send("POST", "/v1/" + path, TestServer.ADMIN, body).statusCode();
  }
}
