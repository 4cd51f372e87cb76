package dev.allot.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.JobRerun;
import dev.allot.api.Lanes;
import dev.allot.api.RerunProgress;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.spec.WaitKind;
import dev.allot.testkit.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws submissions, extensions, seals, failures, cancels, partial reruns, expiry and reused names
 * over two lanes, and compares the pool with {@link JobModel} after each step. No fault strikes. It
 * also draws hosts, notices and changes of limits, which {@link DrawnOptions} checks.
 */
class JobModelTest {
  private static final List<String> NAMES = List.of("x", "y", "z");
  private static final List<WaitKind> WAITS =
      List.of(WaitKind.SUCCESS, WaitKind.SUCCESS, WaitKind.END, WaitKind.FAILURE, WaitKind.EACH);
  private static final int STEPS = 50;
  private static final long RETENTION_MS = 20_000;

  /** A task that sleeps this long fails by its time limit, unless a rerun raises that. */
  private static final long LONG_MS = 2_700;

  private static final long SHORT_MS = 150;

  private final List<String> story = new ArrayList<>();
  private final JobModel model = new JobModel();
  private final Map<String, Lanes.Node> lanes = Map.of("a", Stage.lane(1), "b", Stage.lane(1));
  private final DrawnOptions options = new DrawnOptions(this::say);
  private final Stage stage = new Stage(4, lanes, options::setUp, Stage.peers(3, 32));
  private final Multiset<String> items = HashMultiset.create();
  private final Set<Long> sealed = new HashSet<>();

  /** Jobs that a call has named, which seals them even if it is then refused. */
  private final Set<Long> named = new HashSet<>();

  private SplittableRandom random = new SplittableRandom(0);

  static LongStream seeds() {
    return LongStream.rangeClosed(Long.getLong("model.from", 1), Long.getLong("model.to", 100));
  }

  @Tag("sweep")
  @ParameterizedTest
  @MethodSource("seeds")
  void thePoolAgreesWithTheModel(long seed) {
    play(seed);
  }

  private void play(long seed) {
    random = new SplittableRandom(seed);
    options.begin(stage, seed);
    stage.<Lanes>call(
        (api, reply) -> api.setLanes(new Lanes(new TreeMap<>(lanes), RETENTION_MS + "ms"), reply));
    try {
      for (int step = 0; step < STEPS; step++) {
        act();
        options.changeLimits();
        stage.world.runForMs(400);
        compare();
        options.check();
      }
    } catch (AssertionError e) {
      throw new AssertionError(
          "seed %d: %s\n%s".formatted(seed, e.getMessage(), String.join("\n", story)), e);
    }
  }

  private void act() {
    List<Job> jobs = stage.jobs(null);
    List<Job> failed =
        jobs.stream().filter(job -> job.unsuccessful() > 0 && job.unfinished() == 0).toList();
    int draw = random.nextInt(20);
    try {
      if (draw < 7 && !failed.isEmpty()) {
        rerun(oneOf(failed));
      } else if (draw == 7 && !jobs.isEmpty()) {
        Job job = oneOf(jobs);
        say("cancel " + job.lane() + "/" + job.job());
        String revision = stage.call((api, reply) -> api.jobRevision(job.lane(), job.job(), reply));
        stage.<List<Job>>call(
            (api, reply) -> api.cancelJob(job.lane(), job.job(), revision, reply));
        sealed.add(job.id());
      } else if (draw == 8 || draw == 9) {
        for (int left = oneOf(List.of(1, 2, 5)); left > 0; left--) {
          stage.world.runForMs(5_000);
          readTasks();
        }
      } else {
        submit(jobs);
      }
    } catch (ApiException e) {
      say("  refused: " + e.error().message());
      assertThat(e.error().code())
          .isIn(ApiError.Code.INVALID, ApiError.Code.CONFLICT, ApiError.Code.NOT_FOUND);
    }
  }

  private void submit(List<Job> jobs) {
    int rank = random.nextInt(NAMES.size());
    String name = NAMES.get(rank);
    List<TaskRequest> tasks = new ArrayList<>();
    List<Optional<JobModel.Wait>> waits = new ArrayList<>();
    for (String lane : Splitter.fixedLength(1).split(oneOf(List.of("a", "a", "aa", "b", "ab")))) {
      Optional<JobModel.Wait> wait =
          rank == 0 || random.nextInt(4) == 0
              ? Optional.empty()
              : Optional.of(drawWait(NAMES.get(random.nextInt(rank)), lane, jobs));
      tasks.add(drawTask(lane, name, wait));
      waits.add(wait);
    }
    if (tasks.stream().map(TaskRequest::lane).distinct().count() > 1) {
      assertThatThrownBy(() -> stage.submit(tasks)).hasMessageContaining("a job has one lane");
      return;
    }
    List<Long> awaited =
        waits.stream().flatMap(Optional::stream).flatMap(on -> on.jobs().stream()).toList();
    named.addAll(awaited);
    Set<Long> own =
        idsOf(
            jobs.stream()
                .filter(
                    job -> job.job().equals(name) && job.lane().equals(tasks.getFirst().lane())));
    List<Submission> answers = stage.call((api, reply) -> api.submit(tasks, reply));
    if (answers.getFirst().error() != null) {
      say("  refused: " + answers.getFirst().error());
      assertThat(answers)
          .allMatch(
              answer -> answer.id() == null && answer.error().code() == ApiError.Code.CONFLICT);
      assertThat(Sets.union(sealed, named))
          .as("jobs that may be sealed")
          .containsAnyElementsOf(own);
      return;
    }
    assertThat(answers).allMatch(answer -> answer.error() == null);
    List<JobModel.Entry> sent =
        answers.stream().map(Submission::id).map(stage::task).map(model::saw).toList();
    assertThat(sent).as("tasks of a sealed job").noneMatch(entry -> sealed.contains(entry.job()));
    sealed.addAll(awaited);
    options.accepted(tasks, answers);
    Streams.forEachPair(
        sent.stream(), waits.stream(), (entry, wait) -> entry.wait = wait.orElse(null));
    model.sentTogether(sent);
  }

  /**
   * A name means the own lane's job, in all the lanes to which that was sent, or else any lane's.
   */
  private JobModel.Wait drawWait(String name, String lane, List<Job> jobs) {
    List<Job> ofName = jobs.stream().filter(job -> job.job().equals(name)).toList();
    Set<Long> own =
        model.withSiblings(
            idsOf(ofName.stream().filter(job -> job.lane().equals(lane))), Long.MAX_VALUE);
    return new JobModel.Wait(
        oneOf(WAITS),
        name,
        idsOf(ofName.stream().filter(job -> own.isEmpty() || model.anyInLane(own, job.lane()))));
  }

  private static Set<Long> idsOf(Stream<Job> jobs) {
    return jobs.map(Job::id).collect(Collectors.toSet());
  }

  private TaskRequest drawTask(String lane, String name, Optional<JobModel.Wait> wait) {
    String key = name + ":" + items.add(lane + name, 1);
    long sleepMs =
        oneOf(
            List.of(
                SHORT_MS, SHORT_MS, SHORT_MS, SHORT_MS, SHORT_MS, SHORT_MS, LONG_MS, LONG_MS,
                LONG_MS));
    sleepMs = random.nextInt(30) == 0 ? 15 * LONG_MS : sleepMs;
    say(
        "submit %s/%s for %d ms %s"
            .formatted(lane, key, sleepMs, wait.map(Object::toString).orElse("")));
    TaskRequest.Builder task =
        TaskRequest.builder(lane)
            .job(name)
            .key(key)
            .sleepMs(sleepMs)
            .timeLimitMs(sleepMs == LONG_MS ? Long.valueOf(SHORT_MS) : null);
    wait.ifPresent(
        on -> {
          switch (on.kind()) {
            case END -> task.afterAny(List.of(on.name()));
            case FAILURE -> task.afterFailure(List.of(on.name()));
            case EACH -> task.afterEach(on.name());
            default -> task.after(List.of(on.name()));
          }
        });
    return options.addTo(task).build();
  }

  private void rerun(Job job) {
    boolean followers = random.nextBoolean();
    Set<Task.State> states =
        followers || random.nextBoolean()
            ? EnumSet.of(Task.State.FAILED, Task.State.CANCELLED)
            : EnumSet.of(oneOf(List.of(Task.State.FAILED, Task.State.CANCELLED)));
    // A job keeps its choice, as a rerun that was sent cannot change its limits.
    Long limitMs = job.id() % 5 == 0 ? null : Long.valueOf(60_000);
    say(
        "rerun %s/%s %s, limit %s, followers %s"
            .formatted(job.lane(), job.job(), states, limitMs, followers));
    named.add(job.id());
    List<JobModel.Entry> stranded = model.strandedBehind(job.id());
    RerunProgress done =
        stage.rerun(
            new JobRerun(
                job.lane(), job.job(), states, null, null, null, null, null, limitMs, followers));
    say("  " + done);
    readTasks();
    stage.jobs(null).stream()
        .filter(any -> any.rerunId() != null)
        .forEach(any -> sealed.add(any.id()));
    if (followers && done.leftOut() == null) {
      assertThat(stranded).as("left out in silence").allMatch(entry -> entry.repeat != null);
    }
  }

  private void compare() {
    try {
      compareJobs();
    } catch (AssertionError _) {
      // A task may have ended between the two reads.
      stage.world.runForMs(50);
      compareJobs();
    }
    Map<String, Long> startsMs = new HashMap<>();
    stage
        .runs(_ -> true)
        .forEach(run -> startsMs.put(run.id(), World.START_WALL_MICROS / 1000 + run.fromMs()));
    model.checkFollowers(startsMs);
  }

  private void compareJobs() {
    readTasks();
    List<Job> jobs = stage.jobs(null);
    for (Job job : jobs) {
      String name = job.lane() + "/" + job.job();

      assertThat(job.state()).as("the state of " + name).isEqualTo(model.stateOf(job.id()));
      assertThat(idsOf(withReruns(job, jobs)))
          .as("where the files of " + name + " are sought")
          .containsAll(Sets.intersection(model.holdersOfFiles(job.id()), idsOf(jobs.stream())));
    }
  }

  private static Stream<Job> withReruns(Job job, List<Job> jobs) {
    return Stream.concat(
        Stream.of(job),
        jobs.stream()
            .filter(next -> Objects.equals(job.rerunId(), next.id()))
            .flatMap(next -> withReruns(next, jobs)));
  }

  private void readTasks() {
    String after = null;
    do {
      String from = after;
      TaskPage page =
          stage.call((api, reply) -> api.tasks(TaskQuery.ALL, from, TaskQuery.MAX_LIMIT, reply));
      page.tasks().stream()
          .sorted(Comparator.comparingLong(Task::acceptedAtMs))
          .forEach(model::saw);
      page.tasks().forEach(options::saw);
      after = page.next();
    } while (after != null);
  }

  private void say(String step) {
    story.add(stage.world.nowMs() + " " + step);
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
