package dev.allot.worker;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.reflect.Reflection;
import dev.allot.api.TaskRequest;
import dev.allot.env.Context;
import dev.allot.env.Network;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.env.Sealer;
import dev.allot.env.StateFile;
import dev.allot.env.Store;
import dev.allot.env.Trace;
import dev.allot.spec.TaskSpec;
import dev.allot.task.Assignment;
import dev.allot.task.Outcome;
import dev.allot.task.Standing;
import dev.allot.task.TaskRef;
import dev.allot.task.Urgency;
import dev.allot.testkit.ManualLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a run is charged and how it is dated, when its peer is late to look. */
class TaskRunTest {
  private static final int LENDER = 7;
  private static final TaskRequest COMMAND = TaskRequest.command("a", null, List.of("true"));

  private final ManualLoop loop = new ManualLoop();
  private final List<Outcome> outcomes = new ArrayList<>();
  private final List<String> calls = new ArrayList<>();
  private final Map<String, Long> figures = new HashMap<>();
  private Consumer<Runner.Exit> onExit = _ -> {};
  private Runnable onMeasured = () -> {};
  private Runner.Phase phase = Runner.Phase.RUNNING;
  private long leaseEndMicros = Long.MAX_VALUE;

  @Test
  void aLapseOfTheLeaseIsNeitherChargedNorPartOfTheTimeLimit() {
    leaseEndMicros = 2_000_000;
    TaskRun run = start(COMMAND.toBuilder().timeLimitMs(4_000L).build(), 1);
    loop.stallMs(12_000);
    loop.runForMs(0);
    run.setPaused(true);
    leaseEndMicros = Long.MAX_VALUE;
    run.setPaused(false);
    loop.runForMs(1_000);
    exit(false, 0, 0);

    assertThat(outcome().exitCode()).isZero();
    assertThat(outcome().meteredMs()).isEqualTo(3_000);
    assertThat(outcome().suspendedMs()).isEqualTo(10_000);
  }

  @Test
  void anEndThatCameOfItsMachinesIsNoResult() {
    start(COMMAND, 1);
    figures.put("interrupted", 1L);
    exit(false, 0, 0);

    assertThat(outcome().cause()).isEqualTo(Outcome.Cause.PEER_STOPPED);
  }

  @ParameterizedTest
  @CsvSource({"10000, 29, false", "10000, 31, true", "1000000, 109, false", "1000000, 111, true"})
  void timeThatSlowingMayHaveWastedIsNoPartOfTheLimitUpToTenLimits(
      long unsureMs, long seconds, boolean overLimit) {
    start(COMMAND.toBuilder().timeLimitMs(10_000L).build(), 0.5);
    figures.put("keptFromCpuMs", 10_000L);
    figures.put("unsureMs", unsureMs);
    loop.stallMs(seconds * 1000);
    exit(false, 0, 0);

    assertThat(outcome().exitCode()).isEqualTo(overLimit ? 124 : 0);
  }

  @Test
  void aRunIsStoppedOnlyOnceDoubtNoLongerKeepsItWithinItsLimit() {
    start(COMMAND.toBuilder().timeLimitMs(10_000L).build(), 0.5);
    figures.putAll(Map.of("keptFromCpuMs", 10_000L, "unsureMs", 10_000L));
    loop.runForMs(10_000);
    onMeasured.run();
    loop.runForMs(10_000);
    onMeasured.run();
    assertThat(calls).doesNotContain("terminate");

    loop.runForMs(10_000);
    onMeasured.run();
    assertThat(calls).contains("terminate");
  }

  @Test
  void aSleepThatWasOverIsNotSlowedByWhatHappensBeforeThePeerLooks() {
    TaskRun run = start(TaskRequest.sleep("a", null, 100), 1);
    loop.stallMs(400);
    run.setSpeed(0.25, LENDER);
    loop.stallMs(400);
    loop.runForMs(0);

    assertThat(outcome().finishedAtMs()).isEqualTo(100);
    assertThat(outcome().meteredMs()).isEqualTo(100);
    assertThat(outcome().slowing()).isNull();
  }

  @Test
  void aSlowedSleepEndsWhenItHadBeenGivenItsLength() {
    start(TaskRequest.sleep("a", null, 50), 0.1);
    loop.stallMs(900);
    loop.runForMs(0);

    assertThat(outcome().finishedAtMs()).isEqualTo(500);
    assertThat(slowing().forMs()).isEqualTo(500);
    assertThat(slowing().meanSpeed()).isCloseTo(0.1, within(1e-6));
  }

  @Test
  void aSleepThatHasEndedStillTellsWhatItHeld() {
    TaskRun run = start(TaskRequest.sleep("a", null, 50), 1);
    loop.runForMs(100);

    assertThat(outcome().exitCode()).isZero();
    assertThat(run.heldMb()).isEqualTo(80);
  }

  @Test
  void aCommandIsChargedUntilItsEndHoweverManyChangesFollow() {
    TaskRun run = start(COMMAND, 0.5);
    loop.stallMs(7_000);
    changeOften(run, 5_000);
    figures.put("keptFromCpuMs", 1_000L);
    exit(false, 0, 10_000);

    assertThat(outcome().finishedAtMs()).isEqualTo(2_000);
    assertThat(outcome().meteredMs()).isEqualTo(1_000);
    assertThat(slowing().forMs()).isEqualTo(2_000);
  }

  @ParameterizedTest
  @CsvSource({"0, 8000, 0", "3000, 5000, 3000", "7000, 2000, 6000"})
  void aSlowedCommandPaysForItsProgressAndAtLeastForItsSpeed(
      long keptMs, long chargedMs, long lostMs) {
    TaskRun run = start(COMMAND, 0.25);
    loop.runForMs(8_000);
    run.setPaused(true);
    loop.runForMs(5_000);
    figures.put("keptFromCpuMs", keptMs);

    assertThat(run.usedMs()).isEqualTo(chargedMs);
    assertThat(run.pace()).isEqualTo(chargedMs / 8e3);
    exit(false, 0, 0);
    assertThat(outcome().meteredMs()).isEqualTo(chargedMs);
    assertThat(slowing().lostMs()).isEqualTo(lostMs);
  }

  @Test
  void aRunGoesOnAfterALapseWithoutBeingSuspended() {
    leaseEndMicros = 2_000_000;
    TaskRun run = start(COMMAND.toBuilder().timeLimitMs(4_000L).build(), 1);
    loop.stallMs(12_000);
    run.endLapse();
    leaseEndMicros = Long.MAX_VALUE;
    loop.runForMs(1_000);
    exit(false, 0, 0);

    assertThat(calls).doesNotContain("freeze");
    assertThat(outcome().exitCode()).isZero();
    assertThat(outcome().meteredMs()).isEqualTo(3_000);
  }

  @Test
  void anOrphanIsKilledWithNoNoteInItsLog() {
    TaskRun run = start(COMMAND, 1);
    run.setDisowned(true);
    run.stop(Outcome.Cause.PEER_STOPPED, "", 0);

    assertThat(calls).contains("kill").doesNotContain("explainStop");
  }

  @Test
  void aLongCutTakesNothingFromAGracePeriod() {
    TaskRun run = start(COMMAND.toBuilder().graceMs(5_000L).build(), 1);
    run.stop(Outcome.Cause.TIME_LIMIT, "", Long.MAX_VALUE);
    leaseEndMicros = 1_000_000;
    loop.runForMs(600_000);
    run.endLapse();
    leaseEndMicros = Long.MAX_VALUE;

    loop.runForMs(3_900);
    assertThat(calls).doesNotContain("kill");
    loop.runForMs(200);
    assertThat(calls).contains("kill");
  }

  @Test
  void aRunThatEndedWithinItsGraceGoesOnStoringItsFiles() {
    TaskRun run = start(COMMAND.toBuilder().timeLimitMs(2_000L).build(), 1);
    run.stop(Outcome.Cause.TIME_LIMIT, "", Long.MAX_VALUE);
    phase = Runner.Phase.ENDED;
    figures.put("signalled", 1L);
    loop.runForMs(600_000);
    assertThat(calls).doesNotContain("kill", "abandon");

    run.stop(Outcome.Cause.CANCELLED, "", Long.MAX_VALUE);
    loop.runForMs(30_000);
    assertThat(calls).doesNotContain("kill", "abandon");
    loop.runForMs(9_000);
    assertThat(calls).contains("abandon");
  }

  @Test
  void aGracePeriodIsChargedHoweverManyChangesItHas() {
    TaskRun run = start(COMMAND.toBuilder().timeLimitMs(2_000L).graceMs(9_000L).build(), 1);
    loop.runForMs(1_000);
    run.stop(Outcome.Cause.CANCELLED, "", Long.MAX_VALUE);
    changeOften(run, 4_000);
    figures.put("keptFromCpuMs", 2_000L);
    exit(true, 0, 0);

    assertThat(outcome().meteredMs()).isEqualTo(1_000 + 2_000);
  }

  @Test
  void aLateLaunchIsFreeAtTheSpeedThatItHadAndLeavesTheMeanSpeedTrue() {
    TaskRun run = start(COMMAND, 0.1);
    loop.runForMs(1_000);
    run.setSpeed(1, PeerRoom.NO_LENDER);
    loop.runForMs(1_000);
    figures.put("keptFromCpuMs", 450L);
    exit(false, 500, 0);

    assertThat(outcome().meteredMs()).isEqualTo(50 + 1_000);
    assertThat(slowing().meanSpeed()).isCloseTo(0.55, within(1e-6));
  }

  @Test
  void aStallBetweenTheWorkerAndItsRunnerIsFreeAndFailsNoTimeLimit() {
    start(COMMAND.toBuilder().timeLimitMs(1_000L).build(), 1);
    loop.stallMs(4_200);
    figures.put("spanMicros", 400_000L);
    exit(false, 0, 0);

    assertThat(outcome().exitCode()).isZero();
    assertThat(outcome().meteredMs()).isEqualTo(400);
  }

  @Test
  void theGracePeriodLeavesOutTimeKeptFromACpuAndTimeSuspended() {
    TaskRun run = start(COMMAND.toBuilder().graceMs(6_000L).build(), 0.5);
    figures.put("keptFromCpuMs", 50_000L);
    run.stop(Outcome.Cause.CANCELLED, "", Long.MAX_VALUE);
    figures.put("keptFromCpuMs", 53_000L);
    run.setPaused(true);
    loop.runForMs(1_000);
    run.setPaused(false);

    loop.runForMs(8_900);
    assertThat(calls).doesNotContain("kill");
    loop.runForMs(200);
    assertThat(calls).contains("kill");
  }

  @ParameterizedTest
  @CsvSource({"8000, 8000", "9223372036854775807, 60000"})
  void aGracePeriodEndsThoughTheTaskNeverGetsACpu(long withinMs, long killedAfterMs) {
    TaskRun run = start(COMMAND.toBuilder().graceMs(6_000L).build(), 0.5);
    run.stop(Outcome.Cause.CANCELLED, "", withinMs);
    figures.put("keptFromCpuMs", 1_000_000L);

    loop.runForMs(killedAfterMs - 1);
    assertThat(calls).doesNotContain("kill");
    loop.runForMs(2);
    assertThat(calls).contains("kill");
  }

  @Test
  void theTimeLimitLeavesOutAWaitForAReaderWhichIsStillCharged() {
    start(COMMAND.toBuilder().timeLimitMs(30_000L).build(), 1);
    figures.put("heldBackMs", 60_000L);
    loop.stallMs(64_000);

    exit(false, 0, 0);

    assertThat(outcome().exitCode()).isZero();
    assertThat(outcome().meteredMs()).isEqualTo(64_000);
  }

  @ParameterizedTest
  @CsvSource({"0, 1000", "4000, 4000", "16000, 11000"})
  void whatIsComputedBehindAFullPipeInAStallIsChargedButFailsNoTimeLimit(
      long cpuMs, long chargedMs) {
    start(COMMAND.toBuilder().timeLimitMs(5_000L).build(), 1);
    loop.stallMs(11_000);
    figures.put("cpuMs", cpuMs);
    figures.put("heldUpAgoMicros", 5_000_000L);

    exit(false, 10_000, 0);

    assertThat(outcome().exitCode()).isZero();
    assertThat(outcome().meteredMs()).isEqualTo(chargedMs);
  }

  @Test
  void aSlowedSleepThatItsPeerStopsHasNotMetItsLimit() {
    TaskRun run = start(TaskRequest.builder("a").sleepMs(900L).timeLimitMs(1_000L).build(), 0.5);
    loop.runForMs(1_500);

    run.stop(Outcome.Cause.PEER_STOPPED, "", 0);

    assertThat(outcome().cause()).isEqualTo(Outcome.Cause.PEER_STOPPED);
  }

  /** Once a millisecond, to a mean speed of a half. */
  private void changeOften(TaskRun run, int times) {
    for (int i = 0; i < times; i++) {
      run.setSpeed(i % 2 == 0 ? 0.25 : 0.75, LENDER);
      loop.stallMs(1);
    }
  }

  private void exit(boolean killed, long heldUpMs, long agoMs) {
    onExit.accept(
        new Runner.Exit(
            0,
            "",
            "",
            null,
            figures.getOrDefault("cpuMs", 0L),
            0,
            null,
            true,
            killed,
            figures.getOrDefault("keptFromCpuMs", 0L),
            heldUpMs * 1000,
            agoMs * 1000));
  }

  private Outcome outcome() {
    assertThat(outcomes).hasSize(1);
    return outcomes.getFirst();
  }

  private Outcome.Slowing slowing() {
    return requireNonNull(outcome().slowing());
  }

  @Test
  void aTaskFromAnEmptyPurseMayStillRunAgain() {
    var execution =
        new Execution(context(), idle(Runner.class), 0, assignment(COMMAND, 0), 1, (_, _) -> {});

    assertThat(execution.atMostOnce()).isFalse();
  }

  private TaskRun start(TaskRequest request, double speed) {
    Assignment assignment = assignment(request, 60_000);
    var run =
        new TaskRun(
            context(),
            runner(),
            assignment,
            TaskRun.launchOf(0, assignment, Map.of(), 100, Sealer.NONE),
            () -> leaseEndMicros,
            outcomes::add);
    run.start(null, 100, speed, LENDER);
    return run;
  }

  private static Assignment assignment(TaskRequest request, long allowanceMs) {
    return new Assignment(
        new TaskRef(0, 0),
        1,
        1,
        TaskSpec.of(request),
        0,
        new Assignment.Team(1, 1, 1, null, null, true),
        1,
        allowanceMs,
        new Standing(1, false, false),
        Urgency.BORROWS,
        0,
        false,
        0,
        false,
        null,
        null,
        null);
  }

  private Context context() {
    return new Context(
        new PeerId(1),
        loop,
        idle(Network.class),
        idle(Store.class),
        idle(StateFile.class),
        new Random(1),
        idle(Trace.class));
  }

  @SuppressWarnings("unchecked") // The second argument of Runner.start.
  private Runner runner() {
    return Reflection.newProxy(
        Runner.class,
        (_, called, arguments) -> {
          if (called.getName().equals("memoryOfSleepMb")) {
            return outcomes.isEmpty() ? 80L : 0L;
          }
          onExit = (Consumer<Runner.Exit>) arguments[1];
          return Reflection.newProxy(
              Runner.Run.class,
              (_, method, given) -> {
                calls.add(method.getName());
                if (method.getName().equals("measure")) {
                  onMeasured = (Runnable) given[0];
                }
                if (method.getName().equals("phase")) {
                  return phase;
                }
                if (method.getReturnType() == boolean.class) {
                  return figures.containsKey(method.getName());
                }
                return method.getReturnType() == String.class
                    ? null
                    : figures.getOrDefault(method.getName(), 0L);
              });
        });
  }

  /** Does nothing, and measures 0. */
  private static <T> T idle(Class<T> type) {
    return Reflection.newProxy(type, (_, _, _) -> 0L);
  }
}
