package dev.allot.sim.stories;

import static com.google.common.base.Preconditions.checkState;
import static dev.allot.sim.stories.Stage.sleep;

import dev.allot.api.Json;
import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.env.PeerId;
import dev.allot.env.Release;
import dev.allot.gateway.PoolApi;
import dev.allot.membership.message.MembershipFact;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.workload.format.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The disks of a pool of three that lost power in the middle of a ballot, and what they hold.
 * Running this class pins the sample of the present format, for a release. It then never changes.
 *
 * @param fields values on the first disk, by name
 * @param finished every result that the pool had recorded
 * @param unfinished the ids of tasks that were running or waiting
 */
record FormatSample(
    List<DiskImage> disks,
    SortedMap<String, String> fields,
    List<Task> finished,
    List<String> unfinished,
    long spentMs) {
  static final Workload.Group PEERS = new Workload.Group(3, 4, List.of("gpu"), "east");
  static final String TOKEN_HASH = "a".repeat(64);

  /** Sets every component that a key's digest covers, but for those that exclude another. */
  static final TaskRequest FULL =
      TaskRequest.builder("team/a")
          .key("full")
          .command(List.of("false"))
          .env(Map.of("NAME", "välue"))
          .cwd("/tmp")
          .stdin("input")
          .timeLimitMs(9_000L)
          .priority(5)
          .slots(2)
          .needs(List.of("gpu"))
          .retries(1)
          .atMostOnce(false)
          .job("job")
          .build();

  static final TaskRequest ONCE =
      TaskRequest.builder("team/a").key("once").sleepMs(600_000L).atMostOnce(true).build();

  /** Sets the components that format 2 added. */
  private static final TaskRequest SCRIPT =
      TaskRequest.builder("held")
          .script("#!/bin/sh\ncat")
          .stdinBase64("AP8K")
          .stdout("/tmp/out")
          .stderr("/tmp/err")
          .memoryMb(64)
          .suspend(false)
          .near("data")
          .build();

  /** These two set the components of jobs that format 3 added. Their lane is paused. */
  private static final TaskRequest LIMITED =
      TaskRequest.builder("held").sleepMs(1L).job("first").maxRunning(2).graceMs(1L).build();

  private static final TaskRequest LINK =
      TaskRequest.builder("held")
          .sleepMs(1L)
          .job("link")
          .devices(Map.of("gpu", 1))
          .after(List.of("first"))
          .build();

  /** Two of these on one shard have a common part. No peer fits them. */
  private static final TaskRequest ALIKE =
      TaskRequest.builder("team/a")
          .script("#!/bin/sh\n#" + "x".repeat(300))
          .needs(List.of("none"))
          .build();

  /** Their lane refuses most of them, which leaves a gap in their job. */
  private static final List<TaskRequest> TOO_MANY =
      IntStream.range(0, 140)
          .mapToObj(i -> TaskRequest.sleep("held", "gap" + i, 1 + i).toBuilder().job("gap").build())
          .toList();

  static Lanes lanes(double weightOfHeld) {
    var leaf = new Lanes.Node(2, null, null, 2, null, 500L);
    var team = new Lanes.Node(3, 7, null, null, Map.of("a", leaf));
    var held =
        new Lanes.Node(weightOfHeld, null, true, 1, null, 4L)
            .withAccount("games")
            .withTimeLimit("1h");
    return new Lanes(new TreeMap<>(Map.of("team", team, "held", held)), "30d");
  }

  static Path file(int version) {
    return Path.of("src/test/resources/format-" + version + ".json");
  }

  /** A format that is not released yet may still grow, so its sample is made afresh. */
  static FormatSample of(int version) throws IOException, ReflectiveOperationException {
    if (version == Release.OWN.highestLevel() && !Files.exists(file(version))) {
      return make();
    }
    return Json.builder().build().readValue(file(version).toFile(), FormatSample.class);
  }

  public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
    String json =
        Json.builder().build().writerWithDefaultPrettyPrinter().writeValueAsString(make());
    Files.writeString(file(Release.OWN.highestLevel()), json + "\n", StandardOpenOption.CREATE_NEW);
  }

  private static FormatSample make() throws ReflectiveOperationException {
    Stage stage = new Stage(2, lanes(1).lanes(), PEERS);
    stage.<Token>call(
        (api, reply) ->
            api.addToken(new Token("ci", "team", null, true, Long.MAX_VALUE), TOKEN_HASH, reply));
    stage.submit(List.of(FULL));
    stage.submit(2, sleep("team/a", 1_500));
    loseARun(stage);
    String unwanted = stage.submit(1, sleep("held", 10)).getFirst();
    stage.<Task>call((api, reply) -> api.cancel(unwanted, reply));
    stage.world.runForMs(45_000);

    List<String> unfinished = new ArrayList<>(stage.submit(List.of(ONCE)));
    unfinished.addAll(stage.submit(1, sleep("team/a", 20_000)));
    unfinished.addAll(stage.submit(1, SCRIPT));
    stage.submit(List.of(LIMITED, LINK));
    stage.submit(3, ALIKE);
    stage.<List<Submission>>call((api, reply) -> api.submit(TOO_MANY, reply));
    stage.world.runForMs(2_000);
    ResultPage page = stage.call((api, reply) -> api.results(null, null, 0, reply));
    long spentMs = stage.call(PoolApi::ledger).spentMs();
    cutPowerOnceChosen(stage, lanes(4));

    List<DiskImage> disks = stage.world.machines().stream().map(DiskImage::of).toList();
    return new FormatSample(
        disks, new StoredFields(disks.getFirst()).sample(), page.tasks(), unfinished, spentMs);
  }

  private static void loseARun(Stage stage) {
    String id = stage.submit(1, sleep("team/a", 15_000)).getFirst();
    stage.world.runForMs(12_000);
    Machine worker = stage.runs(run -> run.id().equals(id)).getFirst().machine();
    worker.crash();
    stage.pool.start(stage.pool.host(worker.index()));
    stage.world.runForMs(15_000);
  }

  /** The change is then only in the voters' votes. */
  private static void cutPowerOnceChosen(Stage stage, Lanes lanes) {
    List<Record> chosen = new ArrayList<>();
    stage.world.watch(
        new Observer() {
          @Override
          public void fact(Machine machine, PeerId peer, Record fact) {
            if (fact instanceof MembershipFact.DecreeChosen) {
              chosen.add(fact);
            }
          }
        });
    stage
        .pool
        .host(0)
        .call((api, reply) -> api.setLanes(lanes, reply), Reply.<Lanes>of(_ -> {}, _ -> {}));
    checkState(stage.world.runUntil(() -> !chosen.isEmpty(), 10_000));
    stage.world.machines().forEach(Machine::powerOff);
  }
}
