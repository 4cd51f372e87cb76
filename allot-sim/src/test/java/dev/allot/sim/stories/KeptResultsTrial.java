package dev.allot.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.allot.api.ApiException;
import dev.allot.api.JobInput;
import dev.allot.api.Lanes;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.lane.Lane;
import dev.allot.shard.model.KeptResults;
import dev.allot.sim.check.ViewCheck;
import dev.allot.sim.swarm.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Draws jobs whose results expire while followers wait, with faults and a restore. The model is the
 * set of each job's successes. A follower must find exactly those, and nothing may outlast it.
 */
public final class KeptResultsTrial {
  private static final long RETENTION_MS = 10_000;

  private final int seed;
  private final Dice dice;
  private final Map<String, Set<Long>> successes = new TreeMap<>();
  private final List<String> takers = new ArrayList<>();
  private final List<String> waiting = new ArrayList<>();
  private final int shards;
  private Stage stage;
  private int keptByTheSeal;

  private KeptResultsTrial(int seed) {
    this.seed = seed;
    dice = new Dice(new SplittableRandom(seed));
    stage = BackupStoriesTest.original(seed, dice.between(5, 8));
    shards = stage.view().shards().count();
  }

  /** Answers what went wrong, or nothing. */
  public static String run(int seed) {
    try {
      new KeptResultsTrial(seed).play();
      return "";
    } catch (AssertionError | ApiException e) {
      return e.toString();
    }
  }

  private void play() {
    Lanes lanes = new Lanes(Map.of("a", Stage.lane(1)), RETENTION_MS + "ms");
    stage.<Lanes>call((api, reply) -> api.setLanes(lanes, reply));
    for (int job = 0; job < 6; job++) {
      // The first is always followed, and the second always outlasts its results with no follower.
      send(
          "j" + "0".repeat(job),
          job == 0 || (job > 1 && dice.chance(0.6)),
          job == 1 || dice.chance(0.5));
    }
    ViewCheck views = new ViewCheck(_ -> {});
    views.succeed(stage.view());
    stage.world.watch(views);
    disturb(dice.between(0, 40));
    if (dice.chance(0.5)) {
      SimulatedBackup backup = SimulatedBackup.take(stage, _ -> disturb(1));
      stage = BackupStoriesTest.empty(views.successor(), seed, dice.between(3, 8));
      backup.restore(stage, () -> {});
    }
    disturb(40);
    stage.world.runForMs(12 * RETENTION_MS);

    assertThat(BackupStoriesTest.allTasks(stage))
        .map(Task::id)
        .hasSameElementsAs(Iterables.concat(takers, waiting));
    successes.forEach(
        (job, items) ->
            assertThat(kept(stage, job))
                .as("%s %s", job, stage.jobs(job))
                .containsExactlyInAnyOrderElementsOf(items));
    assertThat(kept(stage, null)).hasSize(successes.values().stream().mapToInt(Set::size).sum());

    // A sealed job keeps its rows while it lasts, as a further follower may be on its way.
    cancel(takers);
    assertThat(kept(stage, null)).as("rows after the last follower").hasSize(keptByTheSeal);
    cancel(waiting);
    assertThat(kept(stage, null)).as("rows after the last task").isEmpty();
  }

  private void cancel(List<String> ids) {
    ids.forEach(id -> stage.<Task>call((api, reply) -> api.cancel(id, reply)));
    stage.world.runForMs(6 * RETENTION_MS);
  }

  private void send(String job, boolean followed, boolean endless) {
    List<TaskRequest> tasks = new ArrayList<>();
    Set<Long> items = new TreeSet<>();
    for (long item = dice.logBetween(1, 30); item > 0; item--) {
      boolean fails = item > 1 && dice.chance(0.2);
      tasks.add(
          TaskRequest.builder("a")
              .job(job)
              .key(job + ":" + item)
              .command(fails ? List.of("false") : null)
              .sleepMs(fails ? null : Long.valueOf(dice.logBetween(1, 15_000)))
              .build());
      if (!fails) {
        items.add(item);
      }
    }
    if (endless) {
      // It keeps the job's record, as the next task of a job that is extended for ever does.
      TaskRequest.Builder last = TaskRequest.builder("a").job(job).key(job + ":0");
      waiting.addAll(stage.submit(List.of(last.sleepMs(1L).needs(List.of("absent")).build())));
    }
    stage.submit(tasks);
    if (followed) {
      successes.put(job, items);
      keptByTheSeal += endless ? items.size() : 0;
      takers.addAll(
          stage.submit(
              List.of(
                  TaskRequest.builder("a")
                      .key("after " + job)
                      .command(List.of("true"))
                      .needs(List.of("absent"))
                      .afterAny(List.of(job))
                      .inputFrom(List.of(JobInput.of(job)))
                      .build())));
    }
  }

  private void disturb(int seconds) {
    for (int second = 0; second < seconds; second++) {
      BackupStoriesTest.strike(stage, dice.between(0, shards - 1), dice.random());
      stage.world.runForMs(1_000);
    }
  }

  /** The items that the shards list. */
  static List<Long> kept(Stage stage, @Nullable String job) {
    Lane lane = stage.view().poolConfig().lanes().leaf("a");
    List<Long> items = new ArrayList<>();
    for (int shard : lane.shards()) {
      byte[] from = null;
      do {
        var query = new KeptResults.Query(lane.id(), lane.serial(), job, from);
        KeptResults.Page page =
            SimulatedBackup.insist(
                stage, (api, reply) -> api.backups().keptResults(shard, query, reply));
        page.rows().forEach(row -> row.tasks().forEach(task -> items.add(task.item())));
        from = page.next();
      } while (from != null);
    }
    return items;
  }
}
