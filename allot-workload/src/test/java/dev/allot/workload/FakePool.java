package dev.allot.workload;

import dev.allot.api.ApiError;
import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.Reply;
import dev.allot.api.Result;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.workload.format.LanePaths;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.RunLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** A central scheduler over flat lanes that keeps every promise, except for one planted bug. */
final class FakePool {
  enum Bug {
    NONE,
    LOSES_A_TASK,
    REPEATS_A_RESULT,
    FAILS_A_TASK,
    FORGETS_KEYS,
    STORES_WHAT_IT_REFUSES,
    STARTS_A_TASK_AGAIN,
    STARTS_AN_ATTEMPT_TWICE,
    INVENTS_A_RUN,
    CHARGES_THE_LEDGER_TWICE,
    CHARGES_A_TASK_TWICE,
    CHARGES_NOTHING,
    SKIPS_THE_LEDGER,
    OVERSPENDS,
    OVERSPENDS_ACROSS_A_SPLIT,
    LEAKS_ALLOWANCE,
    DOES_NOT_FENCE,
    DOES_NOT_RECLAIM,
    IGNORES_WEIGHTS,
    OVERFILLS_A_PEER,
    CHARGES_FOR_A_PAUSE,
    ONLY_PRETENDS_TO_SUSPEND
  }

  static final long REMOVAL_MICROS = 15_000_000;
  private static final long MINTED_MS = 1L << 40;
  private static final String VICTIM = "t50";

  private static final class Job {
    String id;
    TaskRequest request;
    int attempt;
    String peer;
    long startedAt;
    long pausedMicros;
    Task outcome;
  }

  final RunLog runs = new RunLog();
  final List<Task> feed = new ArrayList<>();
  boolean refusing;
  boolean split;

  /** Each task of lane b is suspended for this long, a second into its run. Its slot idles. */
  long pauseMicros;

  private static final long PAUSE_AFTER_MICROS = 1_000_000;

  /** The feed is still passing over others' results. */
  boolean passingOver;

  private final FakeDriver driver;
  private final Bug bug;
  private final int slots;
  private final Map<String, String> members = new LinkedHashMap<>();
  private final Set<String> stopped = new HashSet<>();
  private final Map<String, List<Job>> running = new LinkedHashMap<>();
  private final Map<String, Deque<Job>> queues = new TreeMap<>();
  private final Map<String, Integer> runningByLane = new HashMap<>();
  private final Map<String, Job> byKey = new HashMap<>();
  private final List<Job> jobs = new ArrayList<>();
  private final Map<String, Long> spentMs = new TreeMap<>();
  private Map<String, Double> weights;
  private long epoch;

  FakePool(Workload workload, FakeDriver driver, Bug bug) {
    this.driver = driver;
    this.bug = bug;
    this.slots = workload.pool().getFirst().slots();
    this.weights = workload.lanes();
  }

  String admit(String address) {
    String peer = "p" + ++epoch;
    members.put(peer, address);
    running.put(peer, new ArrayList<>());
    fill();
    return peer;
  }

  /** The peer works no more. Its tasks run elsewhere once it is removed. */
  void silence(String peer) {
    stopped.add(peer);
    driver.afterMicros(REMOVAL_MICROS, () -> remove(peer));
  }

  void remove(String peer) {
    epoch++;
    members.remove(peer);
    for (Job job : running.remove(peer)) {
      runningByLane.merge(job.request.lane(), -1, Integer::sum);
      if (bug == Bug.DOES_NOT_FENCE) {
        driver.afterMicros(5_000_000, () -> finish(job, Task.State.SUCCEEDED));
      } else {
        job.peer = null;
        queues.get(job.request.lane()).addFirst(job);
      }
    }
    fill();
  }

  void submit(List<TaskRequest> tasks, Reply<List<Submission>> answer) {
    answer.ok(tasks.stream().map(this::accept).toList());
    fill();
  }

  private Submission accept(TaskRequest request) {
    if (refusing) {
      if (bug == Bug.STORES_WHAT_IT_REFUSES && !byKey.containsKey(request.key())) {
        Job job = store(request);
        driver.afterMicros(700_000, () -> enqueue(job));
      }
      ApiError error = new ApiError(ApiError.Code.UNAVAILABLE, "too few replicas");
      return new Submission(null, request.key(), Submission.Status.REFUSED, error);
    }
    Job known = byKey.get(request.key());
    if (known != null && bug != Bug.FORGETS_KEYS) {
      return new Submission(known.id, request.key(), Submission.Status.DUPLICATE, null);
    }
    Job job = store(request);
    if (!strikes(Bug.LOSES_A_TASK, job)) {
      enqueue(job);
    }
    return new Submission(job.id, request.key(), Submission.Status.ACCEPTED, null);
  }

  private Job store(TaskRequest request) {
    Job job = new Job();
    job.id = Integer.toString(jobs.size());
    job.request = request;
    jobs.add(job);
    byKey.put(request.key(), job);
    return job;
  }

  private void enqueue(Job job) {
    queues.computeIfAbsent(job.request.lane(), _ -> new ArrayDeque<>()).add(job);
    fill();
  }

  private void fill() {
    running.forEach(
        (peer, busy) -> {
          while (!stopped.contains(peer)
              && busy.size() < slots + (bug == Bug.OVERFILLS_A_PEER ? 1 : 0)
              && nextLane().isPresent()) {
            start(queues.get(nextLane().get()).removeFirst(), peer);
          }
        });
  }

  private Optional<String> nextLane() {
    return queues.keySet().stream()
        .filter(lane -> !queues.get(lane).isEmpty())
        .min(
            Comparator.comparingDouble(
                lane ->
                    (runningByLane.getOrDefault(lane, 0) + 0.5)
                        / (bug == Bug.IGNORES_WEIGHTS ? 1 : weights.get(lane))));
  }

  private void start(Job job, String peer) {
    if (strikes(Bug.STARTS_A_TASK_AGAIN, job)) {
      runs.started(driver.nowMicros(), peer, job.id, ++job.attempt, 1);
    } else if (strikes(Bug.STARTS_AN_ATTEMPT_TWICE, job)) {
      runs.started(driver.nowMicros(), peer, job.id, job.attempt + 1, 1);
    }
    int attempt = ++job.attempt;
    job.peer = peer;
    job.startedAt = driver.nowMicros();
    running.get(peer).add(job);
    runningByLane.merge(job.request.lane(), 1, Integer::sum);
    if (!strikes(Bug.INVENTS_A_RUN, job)) {
      runs.started(job.startedAt, peer, job.id, attempt, 1);
    }
    boolean pauses = pauseMicros > 0 && job.request.lane().equals("b");
    if (pauses) {
      driver.afterMicros(
          PAUSE_AFTER_MICROS,
          () -> {
            runs.suspended(driver.nowMicros(), peer, job.id, attempt);
            job.pausedMicros = bug == Bug.CHARGES_FOR_A_PAUSE ? 0 : pauseMicros;
          });
      driver.afterMicros(
          PAUSE_AFTER_MICROS + pauseMicros,
          () -> runs.resumed(driver.nowMicros(), peer, job.id, attempt));
    }
    driver.afterMicros(
        job.request.sleepMs() * 1000
            + (pauses && bug != Bug.ONLY_PRETENDS_TO_SUSPEND ? pauseMicros : 0),
        () -> {
          if (job.outcome == null && job.attempt == attempt && !stopped.contains(peer)) {
            finish(job, strikes(Bug.FAILS_A_TASK, job) ? Task.State.FAILED : Task.State.SUCCEEDED);
          }
        });
  }

  private void finish(Job job, Task.State state) {
    String lane = job.request.lane();
    long chargedMs = 0;
    if (job.peer != null) {
      runs.ended(driver.nowMicros(), job.peer, job.id, job.attempt, state == Task.State.CANCELLED);
      if (running.getOrDefault(job.peer, new ArrayList<>()).remove(job)) {
        runningByLane.merge(lane, -1, Integer::sum);
      }
      long sinceStart = driver.nowMicros() - job.startedAt;
      chargedMs =
          (sinceStart - Math.clamp(sinceStart - PAUSE_AFTER_MICROS, 0, job.pausedMicros)) / 1000;
    }
    chargedMs *= strikes(Bug.CHARGES_A_TASK_TWICE, job) ? 2 : 1;
    chargedMs *= strikes(Bug.CHARGES_NOTHING, job) ? 0 : 1;
    if (!strikes(Bug.SKIPS_THE_LEDGER, job)) {
      long times = strikes(Bug.CHARGES_THE_LEDGER_TWICE, job) ? 2 : 1;
      spentMs.merge(lane, times * chargedMs, Long::sum);
    }
    Result result = new Result(0, "", job.peer, job.attempt, null, 0, chargedMs, null);
    job.outcome = new Task(job.id, job.request.key(), lane, state, 0, job.attempt, result, null);
    feed.addAll(Collections.nCopies(strikes(Bug.REPEATS_A_RESULT, job) ? 2 : 1, job.outcome));
    fill();
  }

  private boolean strikes(Bug planted, Job job) {
    return bug == planted && job.request.key().equals(VICTIM);
  }

  void cancel(String id, Reply<Task> answer) {
    Job job = jobs.get(Integer.parseInt(id));
    if (strikes(Bug.LOSES_A_TASK, job)) {
      answer.fail(new ApiError(ApiError.Code.NOT_FOUND, "no such task"));
      return;
    }
    if (job.outcome == null) {
      queues.get(job.request.lane()).removeLastOccurrence(job);
      finish(job, Task.State.CANCELLED);
    }
    answer.ok(job.outcome);
  }

  void results(String lane, String after, long waitMs, Reply<ResultPage> answer) {
    if (passingOver) {
      answer.ok(new ResultPage(List.of(), "0", null, true));
      return;
    }
    List<Task> page =
        feed.subList(after == null ? 0 : Integer.parseInt(after), feed.size()).stream()
            .filter(task -> lane == null || task.lane().equals(lane))
            .toList();
    answer.ok(new ResultPage(page, Integer.toString(feed.size())));
  }

  void setLanes(Lanes lanes, Reply<Lanes> answer) {
    weights = LanePaths.toPaths(lanes);
    answer.ok(lanes);
  }

  void peers(Reply<Peers> answer) {
    List<Peers.Peer> peers = new ArrayList<>();
    members.forEach((id, at) -> peers.add(new Peers.Peer(id, at, slots, "up", List.of(), "")));
    answer.ok(new Peers(epoch, peers));
  }

  /** In a split each side reaches one of the two shards, and the smaller side holds nothing. */
  void ledger(boolean cutOff, Reply<LedgerReport> answer) {
    if (cutOff) {
      long heldMs = bug == Bug.OVERSPENDS_ACROSS_A_SPLIT ? 1 : 0;
      var holder = new LedgerReport.Holder("p1", "owner", 1, heldMs);
      answer.ok(new LedgerReport(MINTED_MS, 0, heldMs, Map.of(), List.of(holder), List.of(0)));
      return;
    }
    Set<String> workers = new TreeSet<>(members.keySet());
    workers.addAll(bug == Bug.DOES_NOT_RECLAIM ? stopped : Set.of());
    List<LedgerReport.Holder> holders = new ArrayList<>();
    workers.forEach(peer -> holders.add(new LedgerReport.Holder(peer, "worker", null, 1)));
    Map<String, LedgerReport.Lane> lanes = new TreeMap<>();
    spentMs.forEach((lane, spent) -> lanes.put(lane, new LedgerReport.Lane(spent)));
    long spent = spentMs.values().stream().mapToLong(ms -> ms).sum();
    long held =
        MINTED_MS - spent + (bug == Bug.OVERSPENDS ? 1 : 0) - (bug == Bug.LEAKS_ALLOWANCE ? 1 : 0);
    holders.add(new LedgerReport.Holder("owner", "owner", 0, held - workers.size()));
    answer.ok(
        new LedgerReport(MINTED_MS, spent, held, lanes, holders, split ? List.of(1) : List.of()));
  }

  void status(Reply<PoolStatus> answer) {
    List<PoolStatus.Shard> shards =
        List.of(new PoolStatus.Shard(0, List.of(), true), new PoolStatus.Shard(1, List.of(), true));
    answer.ok(new PoolStatus("p", true, epoch, members.size(), 0, List.of(), shards, List.of()));
  }
}
