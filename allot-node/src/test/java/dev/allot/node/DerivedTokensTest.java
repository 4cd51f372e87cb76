package dev.allot.node;

import static dev.allot.node.TestLoop.freeAddress;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.allot.api.ExecFrame;
import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.node.http.Tokens;
import dev.allot.task.AttemptToken;
import java.io.DataInputStream;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** No token that is made from another may do more than its source, and no job gets a bearer. */
@Tag("sweep")
class DerivedTokensTest extends JoinedPool {
  private static final String SLURM = "\"tags\": {\"slurm.name\": \"j\"}";
  private static final String SHOWS_VARIABLES = "\"command\": [\"sh\", \"-c\", \"env; sleep 600\"]";

  private final Map<String, String> tokens = new HashMap<>();

  @BeforeEach
  void makeTokens() throws Exception {
    tokens.put("(admin)", admin);
    for (String name : List.of("ann", "bob")) {
      String wanted = "{\"name\": \"%s\", \"lane\": \"a\"}".formatted(name);
      tokens.put(name, call("POST", "/v1/tokens", wanted).get("token").asText());
    }
  }

  @Test
  void noVariableOfAJobOrOfAnEnteredCommandHoldsTheBearer() throws Exception {
    for (String token : tokens.values()) {
      String env =
          "\"env\": {\"ALLOT_TOKEN\": \"%1$s\", \"OTHER\": \"Bearer %1$s\"}".formatted(token);
      String id = running(submitAs(token, SHOWS_VARIABLES, SLURM, env));

      assertThat(List.of(variablesOf(id), entered(token, id, env)))
          .allSatisfy(
              shown ->
                  assertThat(shown)
                      .contains("ALLOT_TOKEN=allot_job_", "OTHER=Bearer ")
                      .doesNotContain(token));
    }
  }

  @Test
  void aRerunShowsNoSecretToWhoeverCouldNotEnterTheFirstTask() throws Exception {
    for (String first : List.of("ann", "(admin)")) {
      String job = "job-" + first.length();
      String id =
          cancelled(
              submitAs(
                  tokens.get(first), LONG, inJob(job), "\"env\": {\"DB_PASSWORD\": \"horse\"}"));

      String again = rerun("bob", job);
      assertThat(entered(tokens.get("bob"), running(again), "")).startsWith("HTTP/1.1 403");
      assertThat(entered(tokens.get(first), again, "")).contains("DB_PASSWORD=horse");
      assertThat(task(again).path("submitter").asText())
          .isEqualTo(first.equals("ann") ? "ann" : "");
      assertThat(
              post(tokens.get("bob"), "/v1/tasks", "{\"tasks\": [" + shownRequestOf(id) + "]}")
                  .body())
          .contains("another's secrets");
      assertThat(entered(tokens.get(first), running(resend(first, id)), ""))
          .contains("DB_PASSWORD=horse");
    }
  }

  @Test
  void aRerunWithNoSecretIsItsSendersAndNobodyCanSignAnothersName() throws Exception {
    cancelled(slurmJob(tokens.get("ann"), inJob("plain")));
    String forged =
        submitAs(
            tokens.get("bob"),
            LONG,
            "\"env\": {\"MY_SECRET\": \"x\"}",
            "\"first_sender\": {\"name\": \"ann\", \"account\": \"\"}");

    assertThat(List.of(task(rerun("bob", "plain")), task(forged)))
        .allMatch(task -> task.get("submitter").asText().equals("bob"));
  }

  @Test
  void noJobsTokenChoosesAnAccountOrASender() throws Exception {
    letJobsSubmit();
    for (Map.Entry<String, String> source : tokens.entrySet()) {
      String token =
          tokenOf(slurmJob(source.getValue(), inJob("job-" + source.getKey().hashCode())));
      String asOther =
          "{\"tasks\": [{\"lane\": \"a\", \"sleep_ms\": 1, \"first_sender\": {\"name\": \"eve\", \"account\": \"daemon\"}}]}";
      String signed =
          submitAs(
              token, "\"sleep_ms\": 1", "\"first_sender\": {\"name\": \"eve\", \"account\": \"\"}");

      assertThat(post(token, "/v1/tasks", asOther).statusCode()).isEqualTo(403);
      assertThat(task(signed).get("submitter").asText()).isEqualTo(source.getKey());
    }
  }

  @Test
  void aJobsTokenDependsOnWhoeverSentItAgain() throws Exception {
    String id = cancelled(slurmJob(tokens.get("ann"), inJob("j")));
    List<String> derived = List.of(tokenOf(rerun("bob", "j")), tokenOf(resend("bob", id)));

    call("DELETE", "/v1/tokens/ann", "");
    assertThat(derived).allMatch(token -> statusWith(token) == 200);
    call("DELETE", "/v1/tokens/bob", "");
    assertThat(derived).allMatch(token -> statusWith(token) == 401);
  }

  @Test
  void theAdminsRerunShowsATeamsJobNoOtherLane() throws Exception {
    letJobsSubmit();
    accepted(admin, "{\"lane\": \"b\", \"job\": \"payroll\", \"sleep_ms\": 1}");
    cancelled(slurmJob(tokens.get("ann"), inJob("j")));
    String follower = "{\"tasks\": [{\"lane\": \"a\", \"sleep_ms\": 1, \"after\": [\"payroll\"]}]}";

    HttpResponse<String> answer = post(tokenOf(rerun("(admin)", "j")), "/v1/tasks", follower);

    assertThat(answer.statusCode())
        .isNotEqualTo(200)
        .isEqualTo(post(tokens.get("ann"), "/v1/tasks", follower).statusCode());
  }

  @Test
  void aRevokedSenderKeepsNothingThroughAnothersRerun() throws Exception {
    letJobsSubmit();
    cancelled(slurmJob(tokens.get("ann"), inJob("plain")));
    String secret =
        "\"env\": {\"ALLOT_TOKEN\": \"%s\", \"MY_SECRET\": \"x\"}".formatted(tokens.get("ann"));
    cancelled(submitAs(tokens.get("ann"), SHOWS_VARIABLES, SLURM, inJob("secret"), secret));
    String ofAdmins = tokenOf(rerun("(admin)", "plain"));
    String ofDescendant = tokenOf(slurmJob(tokenOf(rerun("bob", "secret")), inJob("child")));
    assertThat(List.of(ofAdmins, ofDescendant)).allMatch(token -> statusWith(token) == 200);

    call("DELETE", "/v1/tokens/ann", "");

    assertThat(List.of(ofAdmins, ofDescendant)).allMatch(token -> statusWith(token) == 401);
  }

  @Test
  void aTokensHashIsNoToken() throws Exception {
    String claim =
        "\"env\": {\"ALLOT_TOKEN\": \"%s\"}".formatted(AttemptToken.standInFor(Tokens.hash(admin)));
    String token = tokenOf(submitAs(tokens.get("bob"), SHOWS_VARIABLES, claim));

    call("DELETE", "/v1/tokens/bob", "");

    assertThat(statusWith(token)).isEqualTo(401);
  }

  @Test
  void aJobsTokenEndsWithItsAttempt() throws Exception {
    String id = slurmJob(tokens.get("ann"), inJob("j"));
    String token = tokenOf(id);
    assertThat(statusWith(token)).isEqualTo(200);

    cancelled(id);

    assertThat(statusWith(token)).isEqualTo(401);
  }

  @Test
  void aJobIsConfinedIfAnyOfItsMachinesJoinedByToken() throws Exception {
    start(config("key", freeAddress(), 4, null, null));
    String env = "\"env\": {\"ALLOT_TOKEN\": \"%s\"}".formatted(admin);

    // Either machine may come first, and only one with the key is worth the test.
    boolean tried = false;
    for (int job = 0; job < 200 && !tried; job++) {
      String id = submitAs(admin, SHOWS_VARIABLES, SLURM, env, "\"machines\": 2");
      String token = tokenOf(id);
      tried =
          !new PeerId(HexFormat.fromHexDigitsToLong(task(id).at("/members/0").asText()))
              .joinedByToken();
      assertThat(
              post(token, "/v1/tasks", "{\"tasks\": [{\"lane\": \"a\", \"sleep_ms\": 1}]}").body())
          .contains("jobs_may_submit");
      cancelled(id);
    }
    assertThat(tried).isTrue();
  }

  private void letJobsSubmit() throws Exception {
    call(
        "PUT",
        "/v1/lanes",
        "{\"lanes\": {\"a\": {\"weight\": 1, \"jobs_may_submit\": true}, \"b\": {\"weight\": 1}}}");
  }

  private static String inJob(String job) {
    return "\"job\": \"%s\"".formatted(job);
  }

  private String slurmJob(String token, String job) throws Exception {
    return submitAs(
        token, SHOWS_VARIABLES, SLURM, job, "\"env\": {\"ALLOT_TOKEN\": \"%s\"}".formatted(token));
  }

  private String submitAs(String token, String... fields) throws Exception {
    String task =
        "{\"lane\": \"a\", \"key\": \"%s\", %s}"
            .formatted(UUID.randomUUID(), String.join(", ", fields));
    return accepted(token, task);
  }

  private String accepted(String token, String task) throws Exception {
    return call(token, "POST", "/v1/tasks", "{\"tasks\": [" + task + "]}")
        .at("/tasks/0/id")
        .asText();
  }

  private String cancelled(String id) throws Exception {
    call("POST", "/v1/tasks/" + id + "/cancel", "");
    assertThat(call("GET", "/v1/tasks/" + id + "?wait=30s", "").get("state").asText())
        .isEqualTo("cancelled");
    return id;
  }

  private String rerun(String by, String job) throws Exception {
    String request =
        "{\"lane\": \"a\", \"job\": \"%s\", \"states\": [\"cancelled\"]}".formatted(job);
    call(tokens.get(by), "POST", "/v1/jobs/rerun", request);
    return call("GET", "/v1/tasks?lane=a&job=" + job + ".rerun-1", "").at("/tasks/0/id").asText();
  }

  /** Sends the request that is shown with a task's result, with its sealed values. */
  private String resend(String by, String id) throws Exception {
    return accepted(tokens.get(by), shownRequestOf(id));
  }

  private String shownRequestOf(String id) throws Exception {
    var request = (ObjectNode) task(id).get("request");
    request.put("key", UUID.randomUUID().toString()).remove("job");
    return request.toString();
  }

  private JsonNode task(String id) throws Exception {
    return call("GET", "/v1/tasks/" + id, "");
  }

  private String variablesOf(String id) throws Exception {
    return new String(
        call("GET", "/v1/tasks/" + running(id) + "/output?wait=30s", "").get("bytes").binaryValue(),
        UTF_8);
  }

  private String tokenOf(String id) throws Exception {
    return variablesOf(id)
        .lines()
        .filter(line -> line.startsWith("ALLOT_TOKEN="))
        .findFirst()
        .orElseThrow()
        .substring("ALLOT_TOKEN=".length());
  }

  private int statusWith(String token) {
    return send(configs.getFirst(), "GET", "/v1/status", token, "").statusCode();
  }

  private HttpResponse<String> post(String token, String path, String body) {
    return send(configs.getFirst(), "POST", path, token, body);
  }

  /** What `env` prints inside the task, or the refusal. */
  private String entered(String token, String id, String env) throws Exception {
    String body = "{\"command\": [\"env\"]%s}".formatted(env.isEmpty() ? "" : ", " + env);
    Address peer = configs.getFirst().http();
    try (var socket = new Socket(peer.host(), peer.port())) {
      socket.setSoTimeout(60_000);
      String request =
          "POST /v1/tasks/%s/exec HTTP/1.1\r\nHost: peer\r\nAuthorization: Bearer %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\nContent-Length: %d\r\n\r\n%s"
              .formatted(id, token, ExecFrame.PROTOCOL, body.length(), body);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      var in = new DataInputStream(socket.getInputStream());
      var shown = new StringBuilder();
      while (shown.indexOf("\r\n\r\n") < 0) {
        shown.append((char) in.readByte());
      }
      if (shown.indexOf("HTTP/1.1 101") == 0) {
        socket.getOutputStream().write(ExecFrame.of(ExecFrame.Kind.START).encode());
        while (ExecFrame.Kind.of(in.readByte()) != ExecFrame.Kind.EXIT) {
          shown.append(new String(in.readNBytes(in.readInt()), UTF_8));
        }
      }
      return shown.toString();
    }
  }
}
