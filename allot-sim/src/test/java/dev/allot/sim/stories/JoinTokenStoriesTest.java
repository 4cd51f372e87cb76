package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.assertFails;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.resultOf;
import static dev.allot.sim.stories.Stage.sleep;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.allot.api.ApiError;
import dev.allot.api.Explanation;
import dev.allot.api.LedgerReport;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.Reply;
import dev.allot.api.Revocation;
import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.api.WorkerBounds;
import dev.allot.codec.WellFormed;
import dev.allot.env.Address;
import dev.allot.env.Credential;
import dev.allot.env.Envelope;
import dev.allot.env.Message;
import dev.allot.env.PeerId;
import dev.allot.gateway.PoolApi;
import dev.allot.lane.LaneTree;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.membership.message.Petition;
import dev.allot.peer.Peer;
import dev.allot.peer.Wire;
import dev.allot.routing.RoutingMessage;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.sim.check.GateCheck;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.task.Assignment;
import dev.allot.task.Outcome;
import dev.allot.task.OwnerMessage;
import dev.allot.task.TaskRef;
import dev.allot.task.WorkerMessage;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.AgreedView;
import dev.allot.view.Amendment;
import dev.allot.view.Ancestry;
import dev.allot.view.Member;
import dev.allot.view.PoolConfig;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two workers have joined by token. The second is for the lane `rented`, and has been stolen. */
class JoinTokenStoriesTest {
  private static final WorkerBounds BOUNDS = new WorkerBounds(List.of("far"), 4, Map.of());

  private final Stage stage = new Stage(2, Map.of("own", lane(1), "rented", lane(1)), peers(5, 0));
  private final Token fleet = stage.pool.addJoinToken("fleet", "rented", BOUNDS);
  private final SimulatedHost honest = join(stage.pool.addJoinToken("office", "own", BOUNDS), 2);
  private final SimulatedHost thief = join(fleet, 2);

  private SimulatedHost join(Token token, int slots, String... labels) {
    SimulatedHost host = stage.pool.add(peers(1, slots, labels).asWorkerOnly());
    stage.pool.joinByToken(host, token);
    stage.pool.start(host);
    stage.world.runForMs(2_000);
    return host;
  }

  @Test
  void aWorkerRunsOnlyTheTasksOfItsTokensLane() {
    List<String> ids = new ArrayList<>(stage.submit(200, sleep("own", 100)));
    ids.addAll(stage.submit(20, sleep("rented", 100)));
    stage.world.runForMs(15_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
    assertThat(stage.runs(_ -> true))
        .allMatch(
            run -> run.machine().equals(thief.machine()) == run.request().lane().equals("rented"));
  }

  @Test
  void aCordonOutlastsAnEmptyFolderAndANewToken() {
    stage.<List<Peers.Peer>>call((api, reply) -> api.cordon(honest.name(), true, reply));
    honest.machine().crash();
    honest.machine().disk().wipe();
    stage.pool.joinByToken(honest, stage.pool.addJoinToken("next", "own", BOUNDS));
    stage.pool.start(honest);
    String id = stage.submit(1, sleep("own", 100)).getFirst();
    stage.world.runForMs(10_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.WAITING);
    stage.<List<Peers.Peer>>call((api, reply) -> api.cordon(honest.name(), false, reply));
    stage.world.runForMs(5_000);
    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void aWorkerThatOffersSlotsAheadIsNeverRefused() {
    stage.world.watch(new GateCheck());
    List<String> ids = stage.submit(2_000, sleep("own", 1));
    stage.world.runForMs(5_000);

    assertThat(stage.states(ids)).containsOnly(Task.State.SUCCEEDED);
  }

  @Test
  void aWorkersLateCallToItsEarlierAddressRaisesNoAlarm() {
    stage.world.watch(new GateCheck());

    forge(idOf(thief), new MembershipMessage.RollCall(0, 1, thief.machine().address(), false));

    assertThatNoException().isThrownBy(() -> stage.world.runForMs(1_000));
  }

  @Test
  void aTaskThatWaitedBeforeItsLaneHadATokenRunsOnItsFirstWorker() {
    stage.<Revocation>call((api, reply) -> api.revokeToken("fleet", reply));
    String id = stage.submit(1, sleep("rented", 100)).getFirst();
    stage.world.runForMs(5_000);
    assertThat(stage.<Explanation>call((api, reply) -> api.why(id, reply)).toString())
        .contains("a token for another lane");

    join(stage.pool.addJoinToken("next", "rented", BOUNDS), 1);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void aWorkerThatClaimsMoreThanItsTokenAllowsIsToldWhy() {
    List<String> said = new ArrayList<>();
    stage.world.watch(
        new Observer() {
          @Override
          public void log(Machine machine, String event) {
            said.add(event);
          }
        });
    List<SimulatedHost> greedy = List.of(join(fleet, 5), join(fleet, 1, "ssd"));
    stage.world.runForMs(15_000);

    assertThat(greedy).noneMatch(SimulatedHost::ready);
    assertThat(String.join(" ", said))
        .contains("it has 5 slots, and its join token allows 4", "the label ssd");
  }

  @Test
  void aWorkerWithThePoolKeySpeaksThroughTheGateToo() {
    SimulatedHost keyed = stage.pool.add(peers(1, 1).asWorkerOnly());
    stage.pool.start(keyed);
    stage.world.runForMs(2_000);
    String id = stage.submit(1, sleep("own", 600_000)).getFirst();
    PoolApi ownGateway = requireNonNull(keyed.peer()).api();

    keyed.machine().run(() -> ownGateway.cancel(id, Reply.of(_ -> {}, _ -> {})));
    stage.world.runForMs(10_000);

    assertThat(stage.task(id).state()).isEqualTo(Task.State.RUNNING);
    assertThat(keyed.ready()).isTrue();
  }

  @Test
  void aJoinTokenOpensNoCall() {
    assertFails(() -> stage.<PoolStatus>as("fleet", PoolApi::status), ApiError.Code.UNAUTHORIZED);
  }

  @Test
  void aWorkerIsToldNoHashNoKeyAndNoAuditEntry() {
    stage.<Token>call(
        (api, reply) ->
            api.addToken(new Token("ann", "own", null, null, null, "ann"), "hash of ann", reply));
    stage.<Revocation>call((api, reply) -> api.replaceAdminToken("hash of admin", reply));
    SimulatedHost later = join(fleet, 1);

    for (SimulatedHost host : List.of(thief, later)) {
      PoolConfig told = requireNonNull(requireNonNull(host.peer()).view()).poolConfig();
      assertThat(told.revision()).isEqualTo(stage.view().poolConfig().revision());
      assertThat(told.tokens()).map(PoolConfig.TeamToken::account).containsExactly("ann");
      assertThat(told.audit()).isEmpty();
      assertThat(told.toString()).doesNotContain("hash of", "key of", "0".repeat(64));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevokedWorkerIsOutAtOnceAndItsTaskRunsElsewhere(boolean wholeToken) {
    String id = stage.submit(1, sleep("rented", 600_000)).getFirst();
    stage.world.runForMs(100_000);
    SimulatedHost other = join(stage.pool.addJoinToken("next", "rented", BOUNDS), 1);

    var revoked = idOf(thief);
    revokeThief(wholeToken);
    assertThat(stage.view().trusts(revoked)).isFalse();
    thief.machine().crash();
    stage.pool.start(thief);
    stage.world.runForMs(20_000);

    assertThat(stage.view().member(revoked)).isNull();

    assertThat(thief.ready()).isFalse();
    assertThat(stage.task(id).host()).isEqualTo(other.name());
    assertThat(stage.task(id).attempts()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevokedWorkersCommandStandsStillBeforeItsNextAttemptBegins(boolean cutOff) {
    stage.submit(1, TaskRequest.builder("rented").command(List.of("sleep", "600")).build());
    stage.world.runForMs(5_000);
    SimulatedHost other = join(stage.pool.addJoinToken("next", "rented", BOUNDS), 1);
    if (cutOff) {
      stage.world.network().split(List.of(thief.machine()));
    }

    revokeThief(false);

    assertThat(stage.pool.await(() -> !other.machine().actingCommands().isEmpty(), 20_000))
        .isTrue();
    assertThat(thief.machine().actingCommands()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeptRunOutlivesACrashUnlessItsWorkerIsRevokedMeanwhile(boolean revoked) {
    thief.machine().commands().keepsRuns = true;
    TaskRequest once =
        TaskRequest.builder("rented").command(List.of("sleep", "30")).atMostOnce(true).build();
    String id = stage.submit(1, once).getFirst();
    stage.world.runForMs(10_000);
    thief.machine().crash();
    if (revoked) {
      stage.<List<String>>call((api, reply) -> api.revokeWorker(thief.name(), reply));
    }
    stage.pool.start(thief);
    stage.world.runForMs(5_000);

    assertThat(thief.machine().actingCommands()).hasSize(revoked ? 0 : 1);
    stage.world.runForMs(30_000);
    assertThat(stage.task(id).state()).isEqualTo(revoked ? Task.State.LOST : Task.State.SUCCEEDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTaskOutlivesItsWorkersProcess(boolean planned) {
    String id = leaveKeptTask(planned);
    stage.world.runForMs(5_000);
    stage.pool.start(thief);
    stage.world.runForMs(150_000);

    assertThat(stage.task(id))
        .matches(task -> task.state() == Task.State.SUCCEEDED && task.attempts() == 1);
    assertThat(resultOf(stage.task(id)).chargedMs()).isBetween(200_000L, 200_100L);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aWorkerThatIsAwayCanBeRevokedAndNoTaskWaitsForIt(boolean planned, boolean wholeToken) {
    String id = leaveKeptTask(planned);
    stage.world.runForMs(30_000);
    SimulatedHost other = join(stage.pool.addJoinToken("next", "rented", BOUNDS), 1);
    assertThat(stage.task(id).attempts()).isEqualTo(1);

    revokeThief(wholeToken);
    stage.world.runForMs(2_000);
    assertThat(stage.task(id).host()).isEqualTo(other.name());
    stage.pool.start(thief);
    stage.world.runForMs(10_000);

    assertThat(thief.ready()).isFalse();
    assertThat(stage.task(id).attempts()).isEqualTo(2);
  }

  @Test
  void aWorkerThatHasLeftIsNotListedButCanBeRevoked() {
    stage.<Stops>call(
        (api, reply) ->
            api.planStops(StopRequest.Action.STOP, StopRequest.of(thief.name()), reply));
    stage.world.runForMs(30_000);
    stage.<Stops>call(
        (api, reply) -> api.planStops(StopRequest.Action.CANCEL, StopRequest.ALL, reply));
    assertThat(stage.view().gone()).isEmpty();

    revokeThief(false);
    // A client repeats a call whose answer was lost.
    revokeThief(false);
    stage.pool.start(thief);
    stage.world.runForMs(10_000);

    assertThat(thief.ready()).isFalse();
    assertThat(honest.ready()).isTrue();
  }

  @Test
  @Tag("sweep")
  void soCanOneThatDiedBeforeHundredsOfOthersByAnIdThatItHad() {
    String task =
        stage
            .submit(1, sleep("rented", 100).toBuilder().hosts(List.of(thief.name())).build())
            .getFirst();
    stage.world.runForMs(5_000);
    thief.setServiceManager(() -> {});
    thief.machine().crash();
    stage.world.runForMs(30_000);
    List<SimulatedHost> others = new ArrayList<>();
    while (others.size() <= AgreedView.MOST_GONE_LISTED) {
      others.add(stage.pool.add(peers(1, 1).asWorkerOnly()));
      stage.pool.joinByToken(others.getLast(), fleet);
      stage.pool.start(others.getLast());
    }
    stage.world.runForMs(10_000);
    others.forEach(host -> host.machine().crash());
    stage.pool.await(() -> stage.view().members().size() == 6, 300_000);
    Stage.assertFails(() -> revokeThief(false), ApiError.Code.NOT_FOUND);

    String id = requireNonNull(stage.task(task).peerOf(1));
    stage.<List<String>>call((api, reply) -> api.revokeWorker(id, reply));
    stage.pool.start(thief);
    stage.pool.start(others.getFirst());
    stage.world.runForMs(10_000);

    assertThat(thief.ready()).isFalse();
    assertThat(List.of(honest, others.getFirst())).allMatch(SimulatedHost::ready);
  }

  @Test
  @ExpectedToFail(
      value = "Q27: a token does not bound the names that its workers may take",
      withExceptions = AssertionError.class)
  void aWorkerCannotDrawTheTasksOfAnotherMachineByItsName() {
    SimulatedHost named = join(stage.pool.addJoinToken("vault", "rented", BOUNDS), 1);
    thief.machine().crash();
    thief.takeName(named.name());
    stage.pool.start(thief);
    stage.world.runForMs(20_000);

    stage.submit(10, sleep("rented", 500).toBuilder().hosts(List.of(named.name())).build());
    stage.world.runForMs(10_000);

    assertThat(stage.runs(run -> run.machine().equals(thief.machine()))).isEmpty();
  }

  /**
   * The thief's process ends, by a restart or a crash, under a command that has run 70 s of 200.
   */
  private String leaveKeptTask(boolean planned) {
    thief.machine().commands().keepsRuns = true;
    thief.setServiceManager(() -> {});
    TaskRequest command = TaskRequest.builder("rented").command(List.of("sleep", "200")).build();
    String id = stage.submit(1, command).getFirst();
    stage.world.runForMs(70_000);
    if (planned) {
      stage.<Stops>call(
          (api, reply) ->
              api.planStops(StopRequest.Action.RESTART, StopRequest.of(thief.name()), reply));
    } else {
      thief.machine().crash();
    }
    assertThat(stage.pool.await(() -> thief.peer() == null, 10_000)).isTrue();
    return id;
  }

  @Test
  @ExpectedToFail("rolls-3: a mistyped id looks like that of a worker which the view has forgotten")
  void anIdThatNoWorkerEverHadIsNotCalledRevoked() {
    Stage.assertFails(
        () -> stage.<List<String>>call((api, reply) -> api.revokeWorker("8123456789abcdef", reply)),
        ApiError.Code.NOT_FOUND);
  }

  private void revokeThief(boolean wholeToken) {
    if (wholeToken) {
      Revocation answer = stage.call((api, reply) -> api.revokeToken("fleet", reply));
      assertThat(answer.toString())
          .as("no wait for the revoked worker")
          .doesNotContain(thief.name());
    } else {
      stage.<List<String>>call((api, reply) -> api.revokeWorker(thief.name(), reply));
    }
  }

  @Test
  void aLongRunIsAdoptedAfterACutAndNotByAnotherCredential() {
    String id =
        stage.submit(1, sleep("rented", 200_000).toBuilder().atMostOnce(true).build()).getFirst();
    stage.world.runForMs(100_000);
    Fabric.Split cut = stage.world.network().split(List.of(thief.machine()));
    stage.world.runForMs(40_000);
    SimulatedHost rival = stage.pool.add(thief.group());
    rival.takeNodeIdOf(thief);
    stage.pool.joinByToken(rival, fleet);
    stage.pool.start(rival);
    stage.world.runForMs(10_000);
    cut.heal();
    stage.world.runForMs(150_000);

    assertThat(rival.ready()).isTrue();
    assertThat(stage.task(id))
        .matches(task -> task.state() == Task.State.SUCCEEDED && task.attempts() == 1);
  }

  @Test
  void aWorkerIsChargedNoMoreThanItsClaimAllows() {
    List<Assignment> given = new ArrayList<>();
    int[] shard = {0};
    watchOrders(
        orders ->
            orders
                .assignments()
                .forEach(
                    each -> {
                      given.add(each);
                      shard[0] = orders.shard();
                    }));
    String id = stage.submit(1, sleep("rented", 600_000)).getFirst();
    stage.world.runForMs(5_000);
    Assignment own = given.getFirst();
    var lie =
        new Outcome(
            own.task(),
            own.claim(),
            Outcome.Kind.RAN,
            0,
            "",
            null,
            1,
            2,
            Long.MAX_VALUE / 2,
            "",
            0,
            0,
            0,
            null,
            null,
            null,
            null,
            null,
            null,
            null);

    forge(idOf(thief), new OwnerMessage.Report(shard[0], List.of(lie), List.of(), null, List.of()));
    stage.world.runForMs(1_000);

    assertThat(resultOf(stage.task(id)).chargedMs()).isLessThan(120_000);
  }

  @Test
  void aWorkerCannotEndAnothersTaskUnderAnyName() {
    List<WorkerMessage.Orders> orders = new ArrayList<>();
    watchOrders(sent -> sent.assignments().forEach(_ -> orders.add(sent)));
    String id = stage.submit(1, sleep("own", 600_000)).getFirst();
    stage.world.runForMs(1_000);
    Assignment other = orders.getFirst().assignments().getFirst();
    int shard = orders.getFirst().shard();
    var lie =
        new Outcome(
            other.task(),
            other.claim(),
            Outcome.Kind.RAN,
            0,
            "",
            null,
            1,
            2,
            1,
            "",
            0,
            0,
            0,
            null,
            null,
            null,
            null,
            null,
            null,
            null);
    PeerId owner = stage.view().shards().set(shard).owner();

    for (Message message :
        List.of(
            new OwnerMessage.Report(shard, List.of(lie), List.of(), null, List.of()),
            new OwnerMessage.NeverSent(shard, List.of(lie)))) {
      for (PeerId claimed : List.of(idOf(thief), idOf(honest), owner)) {
        var relayed = new RoutingMessage.Relay(claimed, owner, 1, message);
        forge(claimed, message);
        forge(idOf(thief), relayed);
        forge(idOf(thief), new RoutingMessage.Relay(idOf(thief), owner, 1, relayed));
      }
    }
    stage.world.runForMs(1_000);

    assertThat(stage.task(id))
        .matches(task -> task.state() == Task.State.RUNNING && task.attempts() == 1);
  }

  @Test
  @Tag("sweep")
  void noKindOfMessageHarmsThePoolOrTellsASecret() {
    stage.liar = thief.machine();
    List<Assignment> given = new ArrayList<>();
    watchOrders(orders -> given.addAll(orders.assignments()));
    List<String> told = new ArrayList<>();
    stage.world.watch(
        new Observer() {
          @Override
          public void sent(Machine from, Address to, Envelope envelope) {
            if (envelope.to().joinedByToken() && !envelope.to().equals(idOf(honest))) {
              told.add(new String(Wire.CODEC.encode(envelope), UTF_8));
            }
          }
        });
    TaskRequest secret =
        sleep("own", 3_600_000).withKey("the secret").toBuilder().atMostOnce(true).build();
    String victim = stage.submit(List.of(secret)).getFirst();
    stage.world.runForMs(70_000);
    Assignment ofVictim = given.getFirst();
    View before = stage.view();
    List<Member> others =
        before.members().stream().filter(peer -> !peer.id().equals(idOf(thief))).toList();

    var random = new SplittableRandom(1);
    List<Class<?>> kinds =
        Stream.concat(
                Wire.FAMILIES.stream(),
                Stream.of(Petition.class, Amendment.class, Request.class, Response.class))
            .flatMap(Forger::kindsOf)
            .toList();
    for (Class<?> kind : kinds) {
      // It may have resigned, or have ended its own tasks.
      if (!thief.ready() || !requireNonNull(stage.view().member(idOf(thief))).takesTasks()) {
        thief.machine().crash();
        stage.pool.start(thief);
        assertThat(stage.pool.await(thief::ready, 60_000)).isTrue();
      }
      stage.submit(1, sleep("rented", 1_000));
      stage.world.runForMs(100);
      View view = stage.view();
      PeerId self = idOf(thief);
      Assignment own = given.getLast();
      var forger =
          new Forger(
              random,
              Map.of(
                  PeerId.class, List.of(self, self, idOf(honest), view.shards().set(0).owner()),
                  Address.class, List.of(thief.machine().address()),
                  Member.class, List.copyOf(view.members()),
                  TaskRef.class, List.of(ofVictim.task(), own.task()),
                  Long.class,
                      List.of(
                          ofVictim.claim(),
                          own.claim(),
                          view.epoch(),
                          view.pool(),
                          view.poolConfig().revision()),
                  Ancestry.class, List.of(((AgreedView) view).ancestry()),
                  AgreedView.class, List.of(view),
                  LaneTree.class, List.of(view.poolConfig().lanes())));
      for (int i = 0; i < (OwnerMessage.class.isAssignableFrom(kind) ? 3_000 : 400); i++) {
        Message message = carrying(forger.make(kind), view);
        PeerId claimed = i % 4 == 3 ? forger.oneOf(others).id() : self;
        forge(claimed, message);
        forge(self, new RoutingMessage.Relay(claimed, forger.oneOf(others).id(), 1, message));
      }
      stage.world.runForMs(500);

      View after = stage.view();
      assertThat(after.members()).as("after %s", kind).containsAll(others);
      assertThat(after.poolConfig().revision())
          .as("after %s", kind)
          .isEqualTo(before.poolConfig().revision());
      assertThat(after.shards()).as("after %s", kind).isEqualTo(before.shards());
      assertThat(stage.task(victim))
          .as("after %s", kind)
          .matches(task -> task.state() == Task.State.RUNNING && task.attempts() == 1);
    }

    assertThat(told)
        .isNotEmpty()
        .noneMatch(
            text -> Stream.of("the secret", "0".repeat(64), "key of").anyMatch(text::contains));
    String next = stage.submit(1, sleep("own", 100)).getFirst();
    stage.world.runForMs(1_000);
    assertThat(stage.task(next).state()).isEqualTo(Task.State.SUCCEEDED);
    LedgerReport ledger = stage.call(PoolApi::ledger);
    assertThat(ledger.spentMs() + ledger.heldMs()).isEqualTo(ledger.mintedMs());
  }

  private Message carrying(Object forged, View view) {
    return switch (forged) {
      case Message message -> message;
      case Amendment amendment -> carrying(new Petition.Amend(amendment), view);
      case Petition petition ->
          new MembershipMessage.Petitions(
              view.pool(),
              ((AgreedView) view).ancestry(),
              view.epoch(),
              thief.machine().address(),
              0,
              List.of(petition));
      case Request request -> new CallMessage.Call(1, view.epoch(), 0, request);
      default -> new CallMessage.Answer(1, (Response) forged);
    };
  }

  /** To every other peer, on a link that the thief's certificate has opened. */
  private void forge(PeerId from, Message message) {
    Credential credential = requireNonNull(thief.machine().credential());
    for (SimulatedHost host : stage.pool.hosts()) {
      if (!host.equals(thief)) {
        Peer peer = requireNonNull(host.peer());
        var envelope = new Envelope(from, peer.id(), message);
        host.machine().run(() -> peer.receive(envelope, credential, WellFormed.is(envelope)));
      }
    }
  }

  private void watchOrders(Consumer<WorkerMessage.Orders> onOrders) {
    stage.world.watch(
        new Observer() {
          @Override
          public void sent(Machine from, Address to, Envelope envelope) {
            Message body =
                envelope.body() instanceof RoutingMessage.Relay relay
                    ? relay.body()
                    : envelope.body();
            if (body instanceof WorkerMessage.Orders orders) {
              onOrders.accept(orders);
            }
          }
        });
  }

  private static PeerId idOf(SimulatedHost host) {
    return requireNonNull(host.peer()).id();
  }
}
