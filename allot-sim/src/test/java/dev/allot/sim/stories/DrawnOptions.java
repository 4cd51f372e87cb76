package dev.allot.sim.stories;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.Notifier;
import dev.allot.sim.pool.SimulatedHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws hosts, notices and changes of limits for {@link JobModelTest}, and checks each. */
final class DrawnOptions {
  /** A task that was granted before a change may start, or end, this long after it. */
  private static final long SLACK_MS = 50;

  private record Change(long job, long atMs, long timeLimitMs, int maxRunning) {}

  private final Consumer<String> say;
  private final List<Notifier.JobNotice> notices = new ArrayList<>();
  private final Map<Long, Change> changes = new HashMap<>();
  private final Map<String, Long> jobOfTask = new HashMap<>();
  private final Set<Long> subscribed = new HashSet<>();
  private @Nullable Stage stage;

  /** Its own, so that a seed's other draws stay the same. */
  private SplittableRandom random = new SplittableRandom(0);

  DrawnOptions(Consumer<String> say) {
    this.say = say;
  }

  void setUp(SimulatedHost host) {
    host.machine()
        .notifyBy(
            loop -> (notice, onSent) -> loop.afterMs(1, () -> onSent.accept(notices.add(notice))));
  }

  void begin(Stage newStage, long seed) {
    stage = newStage;
    random = new SplittableRandom(~seed);
  }

  private Stage stage() {
    return requireNonNull(stage);
  }

  private boolean draws(int oneIn) {
    return random.nextInt(oneIn) == 0;
  }

  TaskRequest.Builder addTo(TaskRequest.Builder task) {
    if (draws(3)) {
      List<String> host = List.of(stage().pool.host(random.nextInt(3)).name());
      var _ = random.nextBoolean() ? task.hosts(host) : task.excludeHosts(host);
    }
    return draws(3) ? task.notifyTo("ann").notifyOn(TaskRequest.NOTIFY_EVENTS) : task;
  }

  void accepted(List<TaskRequest> tasks, List<Submission> answers) {
    if (tasks.stream().anyMatch(task -> task.notifyTo() != null)) {
      subscribed.add(requireNonNull(answers.getFirst().jobId()));
    }
  }

  void saw(Task task) {
    jobOfTask.put(task.id(), requireNonNull(task.jobId()));
  }

  /** A change also reaches a job's reruns, so it is made only to a job that has none. */
  void changeLimits() {
    List<Job> jobs =
        stage().jobs(null).stream()
            .filter(job -> job.unfinished() > 0 && job.rerunId() == null)
            .toList();
    if (jobs.isEmpty() || !draws(4)) {
      return;
    }
    Job job = jobs.get(random.nextInt(jobs.size()));
    long limitMs = random.nextBoolean() ? 0 : random.nextLong(100, 5_000);
    var change = new JobChange(job.lane(), job.job(), null, null, limitMs, random.nextInt(3));
    say.accept(change.toString());
    stage().<List<Job>>call((api, reply) -> api.changeJob(change, null, reply));
    changes.put(
        job.id(),
        new Change(job.id(), stage().world.nowMs(), limitMs, requireNonNull(change.maxRunning())));
  }

  void check() {
    List<Job> jobs = stage().jobs(null);
    stage().world.runForMs(SLACK_MS);
    jobs.forEach(this::checkNotices);
    List<Stage.Run> runs = stage().runs(_ -> true);
    runs.forEach(this::checkHost);
    for (Change change : changes.values()) {
      checkLimits(
          change,
          runs.stream()
              .filter(run -> Objects.equals(jobOfTask.get(run.id()), change.job))
              .toList());
    }
  }

  private void checkNotices(Job job) {
    List<Notifier.JobNotice> own = notices.stream().filter(n -> n.jobId() == job.id()).toList();
    assertThat(own.stream().map(notice -> notice.state().ended() ? notice.tasks() : 0))
        .as("the notices of " + job)
        .doesNotHaveDuplicates();
    if (!subscribed.contains(job.id())) {
      assertThat(own.isEmpty() || job.job().contains(".rerun-")).as("unasked: " + own).isTrue();
    } else if (job.state().ended()) {
      assertThat(own)
          .as("the notices of " + job)
          .anyMatch(notice -> notice.state().ended() && notice.tasks() == job.total());
    }
  }

  private void checkHost(Stage.Run run) {
    String host =
        stage().pool.hosts().stream()
            .filter(each -> each.machine().equals(run.machine()))
            .findFirst()
            .orElseThrow()
            .name();
    List<String> only = run.request().hosts();
    List<String> except = run.request().excludeHosts();
    assertThat((only == null || only.contains(host)) && (except == null || !except.contains(host)))
        .as("%s may run on %s", run, host)
        .isTrue();
  }

  private void checkLimits(Change change, List<Stage.Run> runs) {
    long fromMs = change.atMs + SLACK_MS;
    for (Stage.Run run : runs) {
      if (change.timeLimitMs > 0) {
        assertThat(Math.min(run.toMs(), stage().world.nowMs()))
            .as("the end of %s after %s", run, change)
            .isLessThanOrEqualTo(Math.max(fromMs, run.fromMs() + change.timeLimitMs + SLACK_MS));
      }
      if (change.maxRunning > 0 && run.fromMs() > fromMs) {
        assertThat(runningAt(run.fromMs(), runs))
            .as("beside %s after %s", run, change)
            .hasSizeLessThanOrEqualTo(change.maxRunning);
      }
    }
  }

  private static Stream<Stage.Run> runningAt(long atMs, List<Stage.Run> runs) {
    return runs.stream().filter(run -> run.fromMs() <= atMs && atMs < run.toMs());
  }
}
