package dev.allot.node;

import static dev.allot.node.TestLoop.eventually;
import static dev.allot.node.TestLoop.freeAddress;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterables;
import dev.allot.api.ApiException;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.Network;
import dev.allot.env.PeerId;
import dev.allot.env.Sealer;
import dev.allot.files.FileSets;
import dev.allot.filestore.FileCall;
import dev.allot.filestore.FolderStore;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.node.desk.DeskClient;
import dev.allot.node.desk.OwnCredential;
import dev.allot.node.desk.WorkerAuthority;
import dev.allot.node.net.Relay;
import dev.allot.node.net.TlsNetwork;
import dev.allot.node.stream.MemberDoor;
import dev.allot.node.stream.Splice;
import dev.allot.node.tls.Identity;
import dev.allot.node.tls.PeerTls;
import dev.allot.node.tls.Pem;
import dev.allot.node.tls.WorkerGrant;
import dev.allot.peer.Wire;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("sweep")
class JoinTokenTest extends JoinedPool {
  @Test
  void aTaskGetsItsSecretAndTheWorkerKeepsNoKeyOfThePools() throws Exception {
    String id =
        submit("\"command\": [\"printenv\", \"MY_SECRET\"], \"env\": {\"MY_SECRET\": \"open\"}");

    assertThat(call("GET", "/v1/tasks/" + id + "?wait=30s", "").at("/result/output").asText())
        .isEqualTo("open\n");
    assertThat(Pem.identities(Files.readString(credentialFile())))
        .doesNotContainAnyElementsOf(PoolKey.load(folder.resolve("key")).identities());
    assertThat(send(worker, "GET", "/v1/status", admin, "").body()).contains("serves no API");
    assertThat(
            send(
                    configs.getFirst(),
                    "GET",
                    "/v1/status",
                    Files.readString(folder.resolve("token")),
                    "")
                .statusCode())
        .isEqualTo(401);
  }

  @Test
  void twoWorkersShareATaskAndItsFilesAndLetNobodyElseIn() throws Exception {
    NodeConfig second = worker(4);
    start(second);
    String id =
        submit(
            "\"machines\": 2, \"command\": [\"srun\", \"cat\", \"own\"], \"send\": [\""
                + store("own")
                + "\"]");
    assertThat(
            call("GET", "/v1/tasks/" + id + "?wait=60s", "")
                .at("/result/output")
                .asText()
                .replace("\n", ""))
        .isEqualTo("ownown");

    running(submit(LONG + ", \"machines\": 2"));
    Address listen = freeAddress();
    try (var test = new TestLoop();
        var network =
            new TlsNetwork(
                test.loop,
                Wire.CODEC,
                new PeerTls(credentialIn(worker.data())),
                listen,
                listen,
                log)) {
      for (Address member : List.of(worker.listen(), second.listen())) {
        Channel channel = network.streams().dialMember(member).join();
        assertThat(MemberDoor.knock(channel, 8, "a guess"))
            .failsWithin(Duration.ofSeconds(30))
            .withThrowableThat()
            .withMessageContaining("no part of this task");
      }
    }
  }

  @Test
  void aWorkerIsRefusedWithTheCause() throws Exception {
    assertThatThrownBy(() -> start(worker(5)))
        .isInstanceOf(MisconfiguredException.class)
        .hasMessageContaining("5 slots, and its join token allows 4");
    Files.writeString(folder.resolve("token"), admin);
    assertThatThrownBy(() -> start(worker(1)))
        .isInstanceOf(MisconfiguredException.class)
        .hasMessageContaining("the join token is wrong");
  }

  @Test
  void aNewPoolKeyEndsOnlyTheCredentialsThatTheOldOneSigned() throws Exception {
    String id = running(submit(LONG));
    NodeConfig keptUp = config("key", freeAddress(), 0, null, null);
    start(keptUp);
    eventually(() -> send(keptUp, "GET", "/v1/status", admin, "").body().contains("no API"));
    PoolKey stolen = PoolKey.load(folder.resolve("key"));
    var thief = new WorkerAuthority(stolen::identities, Sealer.NONE);
    thief.signForItself();
    var desks = new DeskClient(freeAddress(), join);
    opened.push(desks);
    // The stable peer that it picks may not have looked at the store yet.
    eventually(
        () -> {
          try {
            return desks.useFiles(thief, new FileCall.ProbeStore()).hitch() == null;
          } catch (Exception e) {
            throw new AssertionError(e);
          }
        });
    assertThat(isAnsweredAs(thief, new PeerId(1), 60)).isTrue();
    String old = Files.readString(folder.resolve("key"));
    PoolKey newKey = PoolKey.generate(folder.resolve("new"));
    String newId = newKey.ids().getFirst();
    String next = Files.readString(folder.resolve("new"));

    for (String keys : List.of(old + next, next + old, next)) {
      Files.writeString(folder.resolve("key"), keys);
      String wanted =
          new ObjectMapper().writeValueAsString(PoolKey.load(folder.resolve("key")).ids());
      eventually(
          () ->
              configs.stream()
                  .allMatch(
                      peer -> send(peer, "GET", "/v1/keys", admin, "").body().contains(wanted)));
    }

    eventually(
        () ->
            kept()
                .map(JoinTokenTest::poolKeysIn)
                .filter(keys -> keys.size() == 1 && keys.getFirst().startsWith(newId))
                .isPresent());
    // It has heard of the new key, and so goes on with the handshake.
    var informed =
        new WorkerAuthority(
            () -> List.of(stolen.identities().getFirst(), newKey.identities().getFirst()),
            Sealer.NONE);
    informed.signForItself();
    assertThatThrownBy(() -> desks.useFiles(informed, new FileCall.ProbeStore()))
        .hasMessageContaining("different pool key");
    assertThat(isAnsweredAs(informed, new PeerId(2), 1)).isFalse();
    restartStablePeers();
    running(submit(LONG));
    assertThat(call("GET", "/v1/tasks/" + id, "").get("attempts").asInt()).isEqualTo(1);
    eventually(() -> send(keptUp, "GET", "/readyz", "", "").statusCode() == 200);
  }

  @Test
  void aCertificateThatExpiredInAnOutageIsRenewedThoughItsTokenHasExpiredToo() throws Exception {
    String id = running(submit(LONG));
    X509Certificate first = kept().orElseThrow();

    stable.forEach(Node::close);
    daysAhead.set(40);
    restartStablePeers();

    running(submit(LONG));
    assertThat(kept().orElseThrow().getNotAfter().toInstant())
        .isAfter(first.getNotAfter().toInstant().plus(Duration.ofDays(39)));
    assertThat(call("GET", "/v1/tasks/" + id, "").get("attempts").asInt()).isEqualTo(1);
    assertThatThrownBy(() -> start(worker(1))).hasMessageContaining("'fleet' has expired");
  }

  @Test
  void anOutageRenewsNoCertificate() throws Exception {
    running(submit(LONG));
    X509Certificate first = kept().orElseThrow();

    stable.forEach(Node::close);
    eventually(() -> send(worker, "GET", "/readyz", "", "").statusCode() != 200);
    Thread.sleep(3_000);
    restartStablePeers();

    running(submit(LONG));
    assertThat(kept()).hasValue(first);
    assertThat(logged).noneMatch(line -> line.contains("certificate"));
  }

  @Test
  void aCallLeavesAStablePeerThatTheViewNoLongerTrusts() throws Exception {
    var own = new WorkerAuthority(PoolKey.load(folder.resolve("key"))::identities, Sealer.NONE);
    own.signForItself();
    var relay = new Relay(join.getFirst());
    opened.push(relay);
    var desks = new DeskClient(freeAddress(), join);
    opened.push(desks);
    desks.trust(List.of(relay.address()));
    eventually(
        () ->
            send(configs.getFirst(), "GET", "/v1/backup", admin, "")
                .body()
                .contains("has_file_store"));
    assertThat(desks.useFiles(own, new FileCall.ProbeStore()).hitch()).isNull();
    relay.silence();
    var unknown = new FileCall.ForAttempt("1-1-1", 1, 1, List.of());
    var call = new FutureTask<>(() -> desks.useFiles(own, new FileCall.GetSet(unknown, "")));
    Thread.startVirtualThread(call);
    assertThatThrownBy(() -> call.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

    desks.trust(join);

    // After 30 s the peer would hang up on the idle line, which ends the call too.
    assertThatThrownBy(() -> call.get(20, TimeUnit.SECONDS)).hasCauseInstanceOf(ApiException.class);
  }

  @Test
  void aWorkerReadsOnlyTheFilesOfItsRunningAttempts() throws Exception {
    String own = store("own");
    String other = store("other");
    String id = running(submit(LONG + ", \"send\": [\"" + own + "\"]"));
    long lane =
        Long.parseLong(
            Iterables.getOnlyElement(new FolderStore(folder.resolve("store")).folders("lanes/")));
    var attempt = new FileCall.ForAttempt(id, 1, lane, List.of());
    OwnCredential stolen = credentialIn(worker.data());
    OwnCredential neighbour = credentialIn(Files.createDirectory(folder.resolve("neighbour")));

    assertThat(stolen.call(new FileCall.GetPiece(attempt, own, digestOf("own"))).bytes())
        .asString(UTF_8)
        .isEqualTo("own");
    assertThatThrownBy(() -> stolen.call(new FileCall.GetSet(attempt, other)))
        .hasMessageContaining("no input of that task");
    assertThatThrownBy(() -> stolen.call(new FileCall.GetPiece(attempt, own, digestOf("other"))))
        .hasMessageContaining("none of that set's");
    assertThatThrownBy(
            () -> stolen.call(new FileCall.PutPiece(attempt, digestOf("x"), "x".getBytes(UTF_8))))
        .hasMessageContaining("not asked for");
    assertThatThrownBy(() -> neighbour.call(new FileCall.GetSet(attempt, own)))
        .hasMessageContaining("does not have that attempt");

    call("POST", "/v1/tasks/" + id + "/cancel", "");
    eventually(
        () ->
            String.valueOf(catchThrowable(() -> stolen.call(new FileCall.GetSet(attempt, own))))
                .contains("attempt is over"));
    call("DELETE", "/v1/tokens/fleet", "");
    assertThatThrownBy(() -> stolen.call(new FileCall.ProbeStore()))
        .hasMessageContaining("revoked");
  }

  @ParameterizedTest
  @CsvSource({
    "7,7,false,true",
    "8,7,false,true",
    "7,8,false,false",
    "8,8,false,true",
    "7,7,true,true",
    "8,8,true,false"
  })
  void noRelayGetsBetweenTwoMembersThatHaveThePoolKeyFromLevel8On(
      int levelOfFirst, int levelOfMember, boolean relayed, boolean opens) throws Exception {
    running(submit(LONG));
    List<Identity> keys = PoolKey.load(folder.resolve("key")).identities();
    Address first = freeAddress();
    Address relay = freeAddress();
    Address member = freeAddress();
    try (var test = new TestLoop();
        var ofFirst =
            new TlsNetwork(test.loop, Wire.CODEC, new PeerTls(() -> keys), first, first, log);
        var ofRelay =
            new TlsNetwork(
                test.loop,
                Wire.CODEC,
                new PeerTls(credentialIn(worker.data())),
                relay,
                relay,
                log);
        var ofMember =
            new TlsNetwork(test.loop, Wire.CODEC, new PeerTls(() -> keys), member, member, log)) {
      ofMember
          .streams()
          .serveMembersWith(
              channel ->
                  MemberDoor.serve(
                      channel, levelOfMember, () -> List.of("ticket"), (_, _, _) -> null));
      ofMember.listen();
      Channel onward = ofRelay.streams().dialMember(member).join();
      var spliced = new CompletableFuture<Boolean>();
      ofRelay
          .streams()
          .serveMembersWith(
              channel -> {
                Splice.join(channel, onward, Duration.ofMinutes(1));
                channel.eventLoop().execute(() -> spliced.complete(true));
              });
      ofRelay.listen();

      Channel channel = ofFirst.streams().dialMember(relayed ? relay : member).join();
      if (relayed) {
        // The relay would drop a proof that came with the end of the handshake.
        spliced.join();
      }

      assertThat(
              MemberDoor.knock(channel, levelOfFirst, "ticket")
                  .handle((_, failure) -> failure == null))
          .succeedsWithin(Duration.ofSeconds(30))
          .isEqualTo(opens);
    }
  }

  @Test
  void aWorkersCertificateOpensNoLinkUnderAnotherPeersId() throws Exception {
    running(submit(LONG));
    OwnCredential thief = credentialIn(Files.createDirectory(folder.resolve("thief")));
    PeerId unused = PeerId.draw(new SplittableRandom(1), thief.grant().credential());

    assertThat(isAnsweredAs(thief, unused, 60)).isTrue();
    for (JsonNode peer : call("GET", "/v1/peers", "").get("peers")) {
      if (!peer.get("address").asText().equals(join.getFirst().toString())) {
        assertThat(
                isAnsweredAs(
                    thief, new PeerId(HexFormat.fromHexDigitsToLong(peer.get("id").asText())), 1))
            .isFalse();
      }
    }
  }

  @Test
  void aSlurmJobHoldsOnlyTheTokenOfItsAttempt() throws Exception {
    String other = running(submit(LONG));
    String id =
        running(
            submit(
                "\"command\": [\"sh\", \"-c\", \"echo $ALLOT_TOKEN; sleep 600\"], \"tags\": {\"slurm.name\": \"j\"}, \"env\": {\"ALLOT_TOKEN\": \""
                    + admin
                    + "\"}"));
    NodeConfig peer = configs.getFirst();
    String token =
        new String(
                call("GET", "/v1/tasks/" + id + "/output?wait=30s", "").get("bytes").binaryValue(),
                UTF_8)
            .strip();
    String task = "{\"tasks\": [{\"lane\": \"%s\", \"sleep_ms\": 1}]}";

    assertThat(token).startsWith("allot_job_");
    assertThat(send(peer, "GET", "/v1/tasks/" + id, token, "").statusCode()).isEqualTo(200);
    assertThat(send(peer, "GET", "/v1/tasks", token, "").body()).contains(id).doesNotContain(other);
    assertThat(
            List.of(
                send(peer, "POST", "/v1/tasks", token, task.formatted("a")),
                send(peer, "GET", "/v1/tasks/" + other, token, ""),
                send(peer, "POST", "/v1/tasks/" + other + "/cancel", token, ""),
                send(peer, "GET", "/v1/results", token, ""),
                send(peer, "GET", "/v1/files/sets/" + store("other") + "?lane=a", token, "")))
        .allMatch(answer -> answer.body().contains("jobs_may_submit"));
    call(
        "PUT",
        "/v1/lanes",
        "{\"lanes\": {\"a\": {\"weight\": 1, \"jobs_may_submit\": true}, \"b\": {\"weight\": 1}}}");
    assertThat(send(peer, "POST", "/v1/tasks", token, task.formatted("a")).statusCode())
        .isEqualTo(200);
    assertThat(send(peer, "POST", "/v1/tasks", token, task.formatted("b")).statusCode())
        .isEqualTo(403);
    assertThat(send(peer, "GET", "/v1/tokens", token, "").statusCode()).isEqualTo(403);
    assertThat(
            send(
                    peer,
                    "POST",
                    "/v1/tasks/" + other + "/signal",
                    token.substring(0, token.length() - 2),
                    "{\"signal\": \"CONT\"}")
                .statusCode())
        .isEqualTo(401);
    call("POST", "/v1/tasks/" + id + "/cancel", "");
    eventually(() -> send(peer, "GET", "/v1/status", token, "").statusCode() == 401);
  }

  /** A watcher answers any check-in that it takes. */
  private boolean isAnsweredAs(PeerTls.Keyring credential, PeerId id, int withinSeconds)
      throws Exception {
    Address listen = freeAddress();
    var heard = new LinkedBlockingQueue<Envelope>();
    try (var test = new TestLoop();
        var network =
            new TlsNetwork(test.loop, Wire.CODEC, new PeerTls(credential), listen, listen, log)) {
      test.run(
          () -> {
            network.identify(id);
            network.start(
                new Network.Listener() {
                  @Override
                  public void receive(Envelope envelope) {
                    heard.add(envelope);
                  }

                  @Override
                  public void refused(Address address) {}
                });
            var checkIn =
                new Envelope(
                    id,
                    PeerId.ANY,
                    new MembershipMessage.CheckIn(0, 0, 1_000, false, PeerId.ANY, listen));
            test.loop.everyMs(50, () -> network.send(join.getFirst(), checkIn));
          });
      return heard.poll(withinSeconds, TimeUnit.SECONDS) != null;
    }
  }

  private OwnCredential credentialIn(Path data) throws IOException {
    var desks = new DeskClient(freeAddress(), join);
    opened.push(desks);
    return new OwnCredential(
        data, folder.resolve("token"), folder.resolve("ca"), false, desks, log);
  }

  private Path credentialFile() {
    return worker.data().resolve("credential.pem");
  }

  private Optional<X509Certificate> kept() {
    try {
      return Pem.certificates(Files.readString(credentialFile())).stream().findFirst();
    } catch (IOException | GeneralSecurityException e) {
      throw new AssertionError(e);
    }
  }

  private static List<String> poolKeysIn(X509Certificate certificate) {
    try {
      return WorkerGrant.claimedIn(certificate).poolKeys();
    } catch (CertificateException e) {
      throw new AssertionError(e);
    }
  }

  private static String digestOf(String text) {
    return FileSets.digest(text.getBytes(UTF_8));
  }

  /** Returns the digest of a set with one file, which holds its own name. */
  private String store(String text) throws Exception {
    String set =
        "{\"entries\": [{\"path\": \"%s\", \"size\": %d, \"pieces\": [\"%s\"]}]}"
            .formatted(text, text.length(), digestOf(text));
    call("PUT", "/v1/files/sets/" + digestOf(set) + "?lane=a", set);
    call("PUT", "/v1/files/pieces/" + digestOf(text) + "?lane=a", text);
    return digestOf(set);
  }

  private void restartStablePeers() throws IOException {
    stable.forEach(Node::close);
    for (NodeConfig config : configs) {
      stable.add(start(config));
    }
  }
}
