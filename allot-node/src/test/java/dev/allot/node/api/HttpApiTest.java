package dev.allot.node.api;

import static dev.allot.node.api.TestServer.ADMIN;
import static dev.allot.node.api.TestServer.OPERATOR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.allot.api.ApiError;
import dev.allot.api.Charges;
import dev.allot.api.Reply;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.node.TestLoop;
import dev.allot.node.http.Access;
import dev.allot.node.http.Route;
import dev.allot.node.http.Tokens;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.security.KeyStore;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpApiTest {
  private static final String LANES = "{\"lanes\": {\"a\": {\"weight\": 1}}}";

  private TestServer server;

  @BeforeEach
  void start() throws IOException {
    server = new TestServer("127.0.0.1");
  }

  @AfterEach
  void stop() {
    server.close();
  }

  private static JsonNode json(HttpResponse<String> response) throws IOException {
    return new ObjectMapper().readTree(response.body());
  }

  private HttpResponse<String> submit(String... keys) {
    String tasks =
        Stream.of(keys)
            .map(key -> "{\"lane\": \"a\", \"key\": \"" + key + "\", \"sleep_ms\": 5}")
            .collect(Collectors.joining(","));
    return server.send("POST", "/v1/tasks", ADMIN, "{\"tasks\": [" + tasks + "]}");
  }

  @ParameterizedTest
  @CsvSource({
    "k1 k2, 200, false",
    "k1 conflict, 409, false",
    "conflict full k1, 429, true",
    "full unknown conflict, 503, true"
  })
  void theWorstOutcomeDecidesTheStatus(String keys, int status, boolean retry) throws IOException {
    String[] each = keys.split(" ", -1);
    HttpResponse<String> response = submit(each);

    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(response.headers().firstValue("Retry-After").isPresent()).isEqualTo(retry);
    assertThat(json(response).get("tasks").findValuesAsText("key")).containsExactly(each);
    assertThat(json(response).has("error")).isEqualTo(status != 200);
  }

  @Test
  void tenThousandTasksPassAndOneMoreDoesNot() throws IOException {
    assertThat(submit(Collections.nCopies(10_001, "k").toArray(String[]::new)).body())
        .contains("at most 10000");
    assertThat(server.pool.asked).isEmpty();
    assertThat(json(submit(Collections.nCopies(10_000, "k").toArray(String[]::new))).get("tasks"))
        .hasSize(10_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ``                                               | the body must be a JSON object
          []                                               | the body must be a JSON object
          {}                                               | tasks: missing
          {"tasks": []} {}                                 | goes on after
          {"tasks": [                                      | not valid JSON at line 1, column 12
          {'tasks': []}                                    | not valid JSON at line 1
          {"tasks": {}}                                    | tasks: must be a list
          {"tasks": [null]}                                | tasks[0]: must not hold null
          {"tasks": ["a"]}                                 | tasks[0]: must be an object
          {"tasks": [{"sleep_ms": 1}]}                     | tasks[0].lane: missing
          {"tasks": [{"lane": 7}]}                         | tasks[0].lane: must be a string
          {"tasks": [{"lane": "a", "lane": "b"}]}          | Duplicate field 'lane'
          {"tasks": [{"lane": "a"}, {"sleep": 1}]}         | tasks[1].sleep: unknown field
          {"tasks": [{"sleep_ms": "5"}]}                   | tasks[0].sleep_ms: must be a whole number
          {"tasks": [{"sleep_ms": ""}]}                    | tasks[0].sleep_ms: must be a whole number
          {"tasks": [{"sleep_ms": 1.5}]}                   | tasks[0].sleep_ms: must be a whole number
          {"tasks": [{"slots": 4294967297}]}               | tasks[0].slots: the number is too large
          {"tasks": [{"command": "ls -l"}]}                | tasks[0].command: must be a list
          {"tasks": [{"command": ["ls", null]}]}           | tasks[0].command[1]: must not hold null
          {"tasks": [{"env": {"A": 1}}]}                   | tasks[0].env.A: must be a string
          {"tasks": [{"env": {"A": null}}]}                | tasks[0].env.A: must not hold null
          {"tasks": [{"at_most_once": 1}]}                 | tasks[0].at_most_once: must be true or false
          """)
  void badInputIsNamedAndGoesNoFurther(String body, String message) throws IOException {
    HttpResponse<String> response = server.send("POST", "/v1/tasks", ADMIN, body);

    assertThat(json(response).at("/error/message").asText()).contains(message);
    assertThat(json(response).at("/error/code").asText()).isEqualTo("invalid");
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(server.pool.asked).isEmpty();
  }

  @Test
  void aLaneFileMayHaveAByteOrderMarkButNoHoles() {
    assertThat(server.send("PUT", "/v1/lanes", ADMIN, "\uFEFF" + LANES).statusCode())
        .isEqualTo(200);
    assertThat(server.send("PUT", "/v1/lanes", ADMIN, "{\"lanes\": {\"a\": null}}").body())
        .contains("lanes.a: must not hold null");
    assertThat(server.send("PUT", "/v1/lanes", ADMIN, "{}").body()).contains("lanes: missing");
  }

  @Test
  void oversizedBodiesAreRefusedAndTheServerGoesOn() {
    assertThat(server.send("POST", "/v1/tasks", ADMIN, " ".repeat(17 << 20)).statusCode())
        .isEqualTo(413);
    String swarm = "{\"tasks\": [" + "{},".repeat(600_000) + "{}]}";
    assertThat(server.send("POST", "/v1/tasks", ADMIN, swarm).body()).contains("too intricate");
    assertThat(submit("k").statusCode()).isEqualTo(200);
  }

  @Test
  void parametersAreDecodedAndChecked() {
    server.get("/v1/tasks/a%2Fb+c?wait=1.5s");
    server.get("/v1/results?lane=a%2Fb&after=&wait=9h");
    server.get("/v1/tasks/t/output?attempt=2&offset=9");
    server.get("/v1/usage?steps=6");
    assertThat(server.pool.asked)
        .containsExactly("a/b+c 1500", "a/b null 300000", "2 9", "3600000 6");

    assertThat(server.get("/v1/tasks/t/output?offset=-1").body()).contains("offset: must be");
    assertThat(server.get("/v1/tasks/t?wait=soon").body()).contains("wait: must be a time");
    assertThat(server.get("/v1/results?lanes=a").body()).contains("lanes: unknown query parameter");
    assertThat(server.get("/v1/results?lane=a&lane=b").body()).contains("more than once");
    assertThat(server.get("/v1/tasks/missing").statusCode()).isEqualTo(404);
    assertThat(server.get("/v2/tasks").statusCode()).isEqualTo(404);
    assertThat(server.get("/v1/conflicts").headers().allValues("Allow")).containsExactly("POST");
  }

  @Test
  void lifetimesAndTimesAgoCountFromThePoolsDate() throws Exception {
    long dayMs = 86_400_000;
    server.pool.aheadMs = -3 * dayMs;
    long nowMs = System.currentTimeMillis();

    String wanted = "{\"name\": \"ci\", \"lane\": \"a\", \"expires_in\": \"5s\"}";
    long endMs =
        json(server.send("POST", "/v1/tokens", ADMIN, wanted)).get("expires_at_ms").asLong();
    server.get("/v1/charges");

    assertThat(endMs).isBetween(nowMs - 3 * dayMs, nowMs - 2 * dayMs);
    assertThat((Long) ((List<?>) server.pool.asked.remove()).getLast())
        .isBetween(nowMs - 3 * dayMs, nowMs - 2 * dayMs);
  }

  @Test
  void aListingsFiltersAreDecodedAndChecked() {
    server.get("/v1/tasks?lane=a&job=j&state=waiting,%20LOST&host=h&limit=7");
    server.get("/v1/charges?by=job&since=2200-01-01&until=2200-01-02");
    var query =
        new TaskQuery(
            "a", "j", Set.of(Task.State.WAITING, Task.State.LOST), "h", null, null, 0, null, null);
    assertThat(server.pool.asked)
        .containsExactly(
            List.of(query, 7), List.of(Charges.By.JOB, 7_258_118_400_000L, 7_258_204_800_000L));

    assertThat(server.get("/v1/tasks?state=stuck").body())
        .contains("state: must be one of waiting");
    assertThat(server.get("/v1/tasks?limit=1001").body()).contains("limit: must be");
    assertThat(server.get("/v1/charges?since=%2B999999999-01-01").body())
        .contains("since: must be a date");
  }

  @Test
  void aKeyNamesATaskOnlyIfNoOtherLaneHasIt() {
    assertThat(server.get("/v1/tasks/job:1").statusCode()).isEqualTo(200);
    assertThat(server.pool.asked).last().isEqualTo("t1 0");
    assertThat(server.get("/v1/tasks/missing%3A1/why").statusCode()).isEqualTo(404);
    assertThat(server.get("/v1/tasks/ending:1").statusCode()).isEqualTo(200);
    HttpResponse<String> twice = server.send("POST", "/v1/tasks/twice:1/cancel", ADMIN, "");
    assertThat(twice.statusCode()).isEqualTo(409);
    assertThat(twice.body()).contains("t1 in lane a");
  }

  @Test
  void noClientCanSayWhoItIs() {
    String forged =
        "{\"tasks\": [{\"lane\": \"a\", \"sleep_ms\": 5, \"sender\": {\"name\": \"x\"}}]}";
    assertThat(server.send("POST", "/v1/tasks", ADMIN, forged).body()).contains("tasks[0].sender");
    assertThat(server.pool.asked).isEmpty();
  }

  @Test
  void onlyThePoolKeyFoundsAndARetryKeepsItsToken() throws IOException {
    assertThat(server.send("POST", "/v1/init", ADMIN, LANES).statusCode()).isEqualTo(401);
    server.pool.foundingFailure = new ApiError(ApiError.Code.UNAVAILABLE, "timed out");
    assertThat(server.send("POST", "/v1/init", OPERATOR, LANES).statusCode()).isEqualTo(503);
    server.pool.foundingFailure = null;

    String token = json(server.send("POST", "/v1/init", OPERATOR, LANES)).get("token").asText();
    assertThat(server.pool.asked).containsExactly(Tokens.hash(token), Tokens.hash(token));
  }

  @Test
  void aTeamsTokenReachesOnlyItsLanesUntilItIsRevoked() throws IOException {
    String wanted = "{\"name\": \"ci\", \"lane\": \"b\"}";
    String team = json(server.send("POST", "/v1/tokens", ADMIN, wanted)).get("token").asText();

    assertThat(server.send("GET", "/v1/results?lane=b", team, "").statusCode()).isEqualTo(200);
    assertThat(server.send("GET", "/v1/results?lane=a", team, "").statusCode()).isEqualTo(403);
    for (Route route : server.routes) {
      if (route.access() == Access.ADMIN) {
        String path = route.path().replaceAll("\\{\\w+}", "ci");
        assertThat(server.send(route.method().name(), path, team, "{}").statusCode())
            .isEqualTo(403);
      }
    }
    assertThat(server.draining).isFalse();

    server.send("DELETE", "/v1/tokens/ci", ADMIN, "");
    assertThat(server.send("POST", "/v1/tasks", team, "not even JSON").statusCode()).isEqualTo(401);
  }

  @Test
  void aPeerThatIsCutOffTakesATokenOnlyToSayHowItIs() throws IOException {
    String wanted = "{\"name\": \"ci\", \"lane\": \"b\"}";
    String team = json(server.send("POST", "/v1/tokens", ADMIN, wanted)).get("token").asText();
    server.cutOff = true;

    for (String token : List.of(team, ADMIN)) {
      HttpResponse<String> refused = server.send("GET", "/v1/results?lane=b", token, "");
      assertThat(refused.statusCode()).isEqualTo(503);
      assertThat(refused.body()).contains("cut off");
      assertThat(server.send("GET", "/v1/status", token, "").statusCode()).isEqualTo(200);
    }
    for (String path : List.of("/v1/usage", "/v1/ledger", "/v1/keys")) {
      assertThat(server.send("GET", path, ADMIN, "").body()).doesNotContain("cut off");
      assertThat(server.send("GET", path, team, "").body()).contains("cut off");
    }
    for (String change : List.of("/v1/recover", "/v1/drain")) {
      assertThat(server.send("POST", change, ADMIN, "{}").body()).contains("cut off", "--key");
    }
  }

  @Test
  void aSuspendedTokenCanOnlySeeHowThePoolIs() throws IOException {
    String wanted = "{\"name\": \"ci\", \"lane\": \"b\"}";
    String team = json(server.send("POST", "/v1/tokens", ADMIN, wanted)).get("token").asText();
    server.pool.awaitsResume = true;

    for (String path : List.of("/v1/results?lane=b", "/v1/jobs", "/v1/usage")) {
      HttpResponse<String> refused = server.send("GET", path, team, "");
      assertThat(refused.statusCode()).isEqualTo(503);
      assertThat(refused.body()).contains("`allot resume`");
      assertThat(server.send("GET", path, ADMIN, "").statusCode()).isEqualTo(200);
    }
    assertThat(server.send("GET", "/v1/status", team, "").statusCode()).isEqualTo(200);
    assertThat(server.send("POST", "/v1/resume", team, "{\"pause\": 7}").statusCode())
        .isEqualTo(403);
  }

  @Test
  void aPeerThatIsCutOffSaysThatItStoredNoTask() throws IOException {
    server.cutOff = true;
    String two =
        """
        {"tasks": [{"lane": "b", "key": "k", "command": ["true"]}, {"lane": "b", "command": ["true"]}]}
        """;

    HttpResponse<String> answer = server.send("POST", "/v1/tasks", ADMIN, two);

    assertThat(answer.statusCode()).isEqualTo(503);
    assertThat(json(answer).findValuesAsText("status")).containsExactly("refused", "refused");
    assertThat(json(answer).at("/tasks/0/key").asText()).isEqualTo("k");
    assertThat(json(answer).at("/error/message").asText()).contains("cut off");
  }

  @Test
  void anEmptyValueLiftsNoLimit() throws IOException {
    String noLane = "{\"name\": \"ci\", \"lane\": \"\", \"read_only\": true}";

    assertThat(server.send("POST", "/v1/tokens", ADMIN, noLane).body())
        .contains("lane: must not be empty");
    assertThat(server.send("PUT", "/v1/lanes?revision=", ADMIN, LANES).body())
        .contains("revision: must not be empty");
  }

  @Test
  void aTokenThatTheHttpThreadStillKnowsIsJudgedOnTheLoop() throws IOException {
    String wanted = "{\"name\": \"ci\", \"lane\": \"b\"}";
    String team = json(server.send("POST", "/v1/tokens", ADMIN, wanted)).get("token").asText();
    server.knownTeamHashes.add(Tokens.hash(team));

    assertThat(server.send("GET", "/v1/results?lane=b", team, "").statusCode()).isEqualTo(200);
    assertThat(server.send("GET", "/v1/results?lane=a", team, "").statusCode()).isEqualTo(403);
    assertThat(server.send("GET", "/v1/tokens", team, "").statusCode()).isEqualTo(403);
    server.send("DELETE", "/v1/tokens/ci", ADMIN, "");
    assertThat(server.send("GET", "/v1/results?lane=b", team, "").statusCode()).isEqualTo(401);
  }

  @Test
  void aPeerWithoutAPoolServesItsOperatorAndDoesNotCallATokenWrong() {
    server.adminHash.set(null);
    server.ready.set(false);

    assertThat(server.get("/v1/status").statusCode()).isEqualTo(503);
    assertThat(server.send("GET", "/v1/status", OPERATOR, "").statusCode()).isEqualTo(200);
    assertThat(server.send("GET", "/readyz", null, "").statusCode()).isEqualTo(503);
    assertThat(server.send("HEAD", "/healthz", null, "").statusCode()).isEqualTo(200);
  }

  @Test
  void metricsShowThePoolAndTheRequests() {
    submit("k");

    assertThat(server.get("/metrics").body().lines())
        .contains(
            "allot_epoch 7.0",
            "allot_shard_serving{shard=\"0\"} 1.0",
            "allot_lane_due_slot_seconds{lane=\"a/b\",shard=\"0\"} 2.5",
            "allot_things_total 3.0",
            "allot_http_requests_total{route=\"/v1/tasks\",status=\"200\"} 1.0",
            "allot_http_request_seconds_count{route=\"/v1/tasks\"} 1");
  }

  @Test
  void pipelinedRepliesKeepTheirOrder() throws Exception {
    try (Socket socket = server.connect()) {
      String requests =
          """
          GET /v1/tasks/slow HTTP/1.1\r
          Host: peer\r
          Authorization: bearer admin-token\r
          \r
          GET /v1/tasks/%zz HTTP/1.1\r
          Host: peer\r
          Connection: close\r
          \r
          """;
      socket.getOutputStream().write(requests.getBytes(UTF_8));
      Reply<Task> held = TestLoop.next(server.pool.held);
      server.test.run(() -> held.ok(CannedPool.TASK));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .containsSubsequence("200 OK", "succeeded", "400 Bad Request", "URL is malformed");
    }
  }

  @Test
  void aUrlThatIsNotEscapedIsReadAsUtf8() throws IOException {
    try (Socket socket = server.connect()) {
      String request =
          """
          GET /v1/tasks?données=1 HTTP/1.1\r
          Host: peer\r
          Authorization: bearer admin-token\r
          Connection: close\r
          \r
          """;
      socket.getOutputStream().write(request.getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains("données");
    }
  }

  @Test
  void garbageGetsAnErrorAndIsHungUpOn() throws IOException {
    try (Socket socket = server.connect()) {
      socket.getOutputStream().write("hello there\r\n\r\n".getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .containsSubsequence("400", "not an HTTP request");
    }
  }

  @Test
  void offLoopbackAClientNeedsOnlyThePoolsCertificate() throws Exception {
    KeyStore trusted = KeyStore.getInstance("PKCS12");
    trusted.load(null, null);
    trusted.setCertificateEntry("pool", TestServer.KEY.certificate());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trusted);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);

    try (var open = new TestServer("0.0.0.0")) {
      assertThat(open.url).hasScheme("https");
      URI health = URI.create("https://127.0.0.1:" + open.url.getPort() + "/healthz");
      var connection = (HttpsURLConnection) health.toURL().openConnection();
      connection.setSSLSocketFactory(tls.getSocketFactory());
      assertThat(connection.getResponseCode()).isEqualTo(200);
    }
  }
}
