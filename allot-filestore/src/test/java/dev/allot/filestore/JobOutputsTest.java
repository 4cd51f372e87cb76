package dev.allot.filestore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.allot.api.Job;
import dev.allot.api.JobInput;
import dev.allot.api.Lanes;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.host.Folders;
import dev.allot.files.Collected;
import dev.allot.lane.FileLane;
import dev.allot.task.Outcome;
import dev.allot.view.PoolConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobOutputsTest extends StoreCase {
  private static final JobInput MAP = JobInput.of("map").withJobId(7);
  private static final JobInput MAP_OF_LEVEL_5 = JobInput.of("map");

  private int results;

  @Test
  void aRerunCountsThoughItDoesNotCoverEveryFailure() throws IOException {
    job("map", 7, "failed", "'succeeded': 1, 'failed': 2, 'rerun_id': 8");
    job("map.rerun-1", 8, "succeeded", "'succeeded': 1");
    List<String> sets = List.of(item(7, 0, "first"), item(8, 1, "mended"));

    assertThat(find(MAP, task -> task.afterAny(List.of("map")))).isEqualTo(sets);
    assertThatThrownBy(() -> find(MAP)).hasMessageContaining("has failed since");
  }

  @Test
  void aJobThatRunsAgainIsWaitedFor() {
    job("map", 7, "unfinished", "'succeeded': 1, 'waiting': 1");
    item(7, 0, "part");
    assertThatThrownBy(() -> find(MAP))
        .isInstanceOf(FileSupply.NotYet.class)
        .hasMessage(Outcome.Cause.TOO_EARLY.reason + "map");
  }

  @Test
  void anItemThatRunsAgainIsWaitedFor() {
    job("map", 7, "unfinished", "'succeeded': 1, 'waiting': 1");
    item(7, 0, "part");
    assertThatThrownBy(() -> find(new JobInput("map", null, 1L).withJobId(7)))
        .isInstanceOf(FileSupply.NotYet.class);
  }

  @Test
  void aPinOfAJobThatHadFailedIsNotTakenForAll() throws IOException {
    job("map", 7, "failed", "'succeeded': 1, 'failed': 1");
    item(7, 0, "part");
    pinAndExpire();
    jobs.clear();
    assertThatThrownBy(() -> find(MAP)).hasMessageContaining("expired");
  }

  @Test
  void aPinOfAnEarlierJobOfThatNameIsNotUsed() throws IOException {
    job("map", 7, "succeeded", "'succeeded': 1");
    item(7, 0, "monday");
    pinAndExpire();
    jobs.clear();
    assertThatThrownBy(() -> find(MAP.withJobId(9))).hasMessageContaining("expired");
  }

  @Test
  void anItemThatRanAgainAfterItHadExpiredComesOnce() throws IOException {
    String again = runAnItemTwice();
    assertThat(find(MAP)).containsExactly(again);
  }

  private String runAnItemTwice() throws IOException {
    job("map", 7, "unfinished", "'succeeded': 1");
    item(7, 0, "first");
    pinAndExpire();
    job("map", 7, "succeeded", "'succeeded': 2");
    return item(7, 0, "again");
  }

  @Test
  void anOpenJobMayGetItsFirstTaskLate() throws IOException {
    job("map", 7, "succeeded", "'succeeded': 1, 'accepted_at_ms': 60000");
    String set = item(7, 0, "late");
    assertThat(find(MAP)).containsExactly(set);
    assertThat(find(JobInput.of("map"))).containsExactly(set);
    assertThat(find(JobInput.of("7").withJobId(7))).containsExactly(set);
  }

  @Test
  void aChildLanesJobOfThatNameIsLeftOut() throws IOException {
    job("map", 7, "succeeded", "'succeeded': 1");
    String own = item(7, 0, "parent's");
    item(20, 0, "child's");
    assertThat(find(MAP)).containsExactly(own);
  }

  @Test
  void aListIsNotReusedOnceATaskHasRunAgain() throws IOException {
    var outputs = new JobOutputs(store, pool);
    for (int run = 1; run <= 2; run++) {
      tasks.clear();
      job("map", 7, "succeeded", "'succeeded': 1, 'finished_at_ms': " + run);
      String set = item(7, 0, "run " + run);
      assertThat(outputs.find(LANE, MAP, launchOf(task -> task)).getFirst().set()).isEqualTo(set);
    }
  }

  @Test
  void aJobIsPinnedHoweverYoungItIs() throws IOException {
    job("map", 7, "succeeded", "'succeeded': 1, 'accepted_at_ms': " + HOUR_MS);
    String set = item(7, 0, "part");
    new JobOutputs(store, pool).pinForTaker(LANE, "map", true);
    tasks.clear();
    assertThat(find(MAP)).containsExactly(set);
  }

  @Test
  void resultsThatExpireWhileTheStoreIsAwayArePinnedOnceItIsBack() throws IOException {
    job("map", 7, "succeeded", "'succeeded': 1");
    String set = item(7, 0, "part");
    var pinner = pinner(store.unwatched());
    Path away = Files.move(root, local.resolve("away"));
    pinner.pin(LANE, MAP_OF_LEVEL_5, true, _ -> {});
    tasks.clear();
    assertThatThrownBy(pinner::writeHeld).isInstanceOf(IOException.class);
    Files.move(away, root);
    pinner.writeHeld();
    assertThat(find(MAP)).containsExactly(set);
  }

  @Test
  void aTasksInputsOutlastItForTheSakeOfBackups() throws IOException {
    tasks.add(task("1", "waiting", "'send': ['" + send("input") + "']"));
    age();
    sweep();
    tasks.clear();
    sweep();
    assertThat(fileOf("input")).exists();
    age();
    sweep();
    assertThat(fileOf("input")).doesNotExist();
  }

  @Test
  void aSweeperThatRestartsDuringAnOutageKeepsItsPins() throws IOException {
    String set = expireInAnOutage();

    pinner(store.unwatched()).writeHeld();

    assertThat(find(MAP)).containsExactly(set);
  }

  @Test
  void anotherSweeperDeletesNothingWhileThosePinsMayStillCome() throws IOException {
    expireInAnOutage();
    Folders.wipe(local.resolve("held"));
    addTaker();
    age();

    assertThatThrownBy(this::sweep).hasMessageContaining("not all in the store");
    assertThat(fileOf("part")).exists();
  }

  @Test
  void aSweeperThatLosesItsDiskDuringAnOutageLosesNoPins() throws Exception {
    Lanes lanes = parse("{'lanes': {'a': {'weight': 1}}, 'retention': '1s'}", Lanes.class);
    var config = PoolConfig.founding(lanes, "", 1, 1, 7, new SplittableRandom(1));
    job("map", 7, "succeeded", "'succeeded': 1");
    String set = item(7, 0, "part");
    tasks.add(task("taker", "waiting", "'input_from': [{'job': 'map'}]"));
    sweeps = false;
    Path away = Files.move(root, local.resolve("away"));
    standByUntil(config, () -> Files.exists(local.resolve("held")));
    tasks.clear();
    Files.move(away, root);
    standByUntil(config, () -> !Files.exists(local.resolve("held")));

    var lane = FileLane.of(config.lanes().leaf("a"), config.lanes(), HOUR_MS);
    assertThat(new JobOutputs(store, pool).find(lane, MAP, launchOf(task -> task)))
        .map(Collected::set)
        .containsExactly(set);
  }

  @ParameterizedTest
  @ValueSource(strings = {"No space left on device", "Connection refused"})
  void aFollowerKeepsItsFilesThoughNothingCouldBeWrittenWhileTheyExpired(String trouble)
      throws IOException {
    job("map", 7, "succeeded", "'succeeded': 1");
    String set = item(7, 0, "part");
    send("forgotten");
    addTaker();
    inject(
        (method, key, real) -> {
          if (method.equals("put") && key.contains("/pins/")) {
            throw new IOException(trouble);
          }
          return real.call();
        });
    expire();
    age();
    ObjectStore raw = store.unwatched();
    new LaneSweep(raw, pool, LANE, storeTimeMs, census()).run(pinner(raw));

    assertThat(fileOf("forgotten")).doesNotExist();
    assertThat(local.resolve("held")).doesNotExist();
    assertThat(fileOf("part")).exists();
    assertThat(new JobOutputs(store.unwatched(), pool).find(LANE, MAP, launchOf(task -> task)))
        .map(Collected::set)
        .containsExactly(set);
  }

  @Test
  void aResultThatExpiresDuringASweepKeepsItsFilesAsLongAsItsJob() throws IOException {
    item(7, 0, "part");
    duringListing = this::expire;
    age();
    sweep();
    assertThat(fileOf("part")).exists();

    expired.clear();
    sweep();
    assertThat(fileOf("part")).doesNotExist();
  }

  @Test
  void resultsThatExpiredBeforeAndAfterTheUpgradeAddUp() throws IOException {
    job("map", 7, "unfinished", "'succeeded': 1");
    String pinned = item(7, 0, "pinned");
    pinAndExpire();
    job("map", 7, "succeeded", "'succeeded': 3");
    String kept = item(7, 1, "kept");
    expire();
    String live = item(7, 2, "live");
    addTaker();
    age();
    sweep();

    assertThat(find(MAP)).containsExactlyInAnyOrder(pinned, kept, live);
    assertThat(List.of("pinned", "kept", "live")).allMatch(text -> Files.exists(fileOf(text)));
  }

  @Test
  void aFailedFollowersRerunFindsTheFilesOfAJobThatHasGone() throws IOException {
    job("map", 7, "succeeded", "'succeeded': 1");
    String set = item(7, 0, "part");
    expire();
    addTaker();
    sweep();
    jobs.clear();
    expired.clear();

    assertThat(find(MAP)).containsExactly(set);
  }

  @Test
  void aFollowerThatComesAfterResultsHaveExpiredIsTakenOnlyWithAPin() throws IOException {
    job("map", 7, "succeeded", "'succeeded': 1");
    item(7, 0, "part");
    inject(
        (method, _, real) -> {
          if (method.equals("put")) {
            throw new IOException("Connection refused");
          }
          return real.call();
        });
    var outputs = new JobOutputs(store.unwatched(), pool);
    assertThat(outputs.pinForTaker(LANE, "map", false)).isTrue();

    expire();

    assertThatThrownBy(() -> outputs.pinForTaker(LANE, "map", false))
        .hasMessageContaining("refused");
  }

  @Test
  void aFollowerThatEndedBeforeItsJobCanBeRerunThoughTheRowsHaveGone() throws IOException {
    job("map", 7, "unfinished", "'succeeded': 1");
    String early = item(7, 0, "early");
    expire();
    addTaker();
    sweep();
    expired.clear();
    job("map", 7, "succeeded", "'succeeded': 2");
    String late = item(7, 1, "late");

    assertThat(find(MAP)).containsExactlyInAnyOrder(early, late);
  }

  /** As a shard does from level 7 on. */
  private void expire() {
    for (Task task : List.copyOf(tasks)) {
      if (task.result() != null) {
        expired.put(task.jobId(), Collected.of(task));
        tasks.remove(task);
      }
    }
  }

  private void standByUntil(PoolConfig config, BooleanSupplier done) throws InterruptedException {
    for (int turn = 0; !done.getAsBoolean(); turn++) {
      assertThat(turn).isLessThan(500);
      sweeper().review(config);
      store.review();
      Thread.sleep(20);
    }
  }

  private String expireInAnOutage() throws IOException {
    job("map", 7, "succeeded", "'succeeded': 1");
    String set = item(7, 0, "part");
    Path away = Files.move(root, local.resolve("away"));
    pinner(store.unwatched()).pin(LANE, MAP_OF_LEVEL_5, true, _ -> {});
    tasks.clear();
    Files.move(away, root);
    return set;
  }

  private void addTaker() {
    tasks.add(task("taker", "waiting", "'input_from': [{'job': 'map', 'job_id': 7}]"));
  }

  @Test
  void aTakersInputsOutlastItToo() throws IOException {
    job("map", 7, "succeeded", "'succeeded': 1");
    item(7, 0, "part");
    pinAndExpire();
    addTaker();
    age();
    sweep();

    tasks.clear();
    sweep();

    assertThat(fileOf("part")).exists();
    assertThat(find(MAP)).hasSize(1);
  }

  @Test
  void aDamagedPinHoldsUpNeitherTakersNorExpiry() throws IOException {
    job("map", 7, "unfinished", "'succeeded': 1");
    String first = item(7, 0, "first");
    pinAndExpire();
    job("map", 7, "succeeded", "'succeeded': 2");
    String second = item(7, 1, "second");
    store.put(new ObjectKeys(1).pins("map") + digest("a pin of the second"), new byte[9]);
    addTaker();
    send("forgotten");
    age();

    assertThat(find(MAP)).containsExactly(first, second);
    sweep();
    assertThat(fileOf("forgotten")).doesNotExist();
    assertThat(fileOf("first")).exists();
  }

  @Test
  void whatWasPinnedAfterABackupDoesNotCountInTheRestoredPool() throws IOException {
    job("map", 7, "succeeded", "'succeeded': 2");
    item(7, 0, "undone");
    item(7, 1, "never redone");
    pinAndExpire();
    era = 1_000_000;
    job("map", 7, "failed", "'succeeded': 1, 'failed': 1");
    String redone = item(7, 0, "redone");
    pinAndExpire();

    assertThat(find(MAP, task -> task.afterAny(List.of("map")))).containsExactly(redone);
  }

  @Test
  void norDoesItIfOlderResultsHadExpired() throws IOException {
    job("map", 7, "unfinished", "'succeeded': 1");
    String saved = item(7, 0, "before the backup");
    expire();
    job("map", 7, "succeeded", "'succeeded': 2");
    item(7, 1, "never redone");
    pinAndExpire();
    era = 1_000_000;
    job("map", 7, "failed", "'succeeded': 1, 'failed': 1");

    assertThat(find(MAP, task -> task.afterAny(List.of("map")))).containsExactly(saved);
  }

  @Test
  void aSuccessThatARestoreHasUndoneIsLeftOutThoughOlderResultsHadExpired() throws IOException {
    job("map", 7, "unfinished", "'succeeded': 1");
    String saved = item(7, 0, "before the backup");
    pinAndExpire();
    job("map", 7, "succeeded", "'succeeded': 2");
    item(7, 1, "undone");
    pinAndExpire();
    era = 1_000_000;
    job("map", 7, "failed", "'succeeded': 1, 'failed': 1");
    tasks.add(task("t2", "failed", "'job_id': 7"));

    assertThat(find(MAP, task -> task.afterAny(List.of("map")))).containsExactly(saved);
    pinAndExpire();
    assertThat(find(MAP, task -> task.afterAny(List.of("map")))).containsExactly(saved);
    jobs.clear();
    assertThatThrownBy(() -> find(MAP)).hasMessageContaining("expired");
  }

  @Test
  void aCleanUpFromLevel5GetsTheFilesOfAFailedJobThatHasExpired() throws IOException {
    job("map", 7, "failed", "'succeeded': 1, 'failed': 1");
    String set = item(7, 0, "part");
    tasks.add(task("taker", "waiting", "'input_from': [{'job': 'map'}]"));
    sweep();
    tasks.removeFirst();
    jobs.clear();
    age();
    sweep();

    String pins = new ObjectKeys(1).pins("map");
    assertThat(store.list(pins))
        .as("0.7.0 keeps only those that lie in the job's own folder")
        .noneMatch(pin -> pin.key().indexOf('/', pins.length()) >= 0);
    assertThat(find(JobInput.of("map"), task -> task.afterAny(List.of("map"))))
        .containsExactly(set);
    assertThatThrownBy(() -> find(JobInput.of("map"))).hasMessageContaining("expired");
  }

  private void job(String name, long id, String state, String more) {
    jobs.removeIf(job -> job.id() == id);
    jobs.add(
        parse(
            "{'lane': 'a', 'job': '%s', 'id': %d, 'state': '%s', %s}"
                .formatted(name, id, state, more),
            Job.class));
  }

  /** Adds a success, and returns its set. */
  private String item(long job, int item, String text) {
    String set = send(text);
    tasks.add(
        task(
            "t" + ++results,
            "succeeded",
            "'job_id': %d, 'key': '%d:%d', 'position': %d, 'result': {'files': '%s', 'finished_at_ms': %d}"
                .formatted(job, job, item, item, set, results)));
    return set;
  }

  private void pinAndExpire() throws IOException {
    pinner(store).pin(LANE, MAP, true, _ -> {});
    tasks.clear();
  }

  private List<String> find(JobInput input) throws IOException {
    return find(input, task -> task.after(List.of("map")));
  }

  private List<String> find(JobInput input, UnaryOperator<TaskRequest.Builder> waits)
      throws IOException {
    return Lists.transform(
        new JobOutputs(store, pool).find(LANE, input, launchOf(waits)), Collected::set);
  }
}
