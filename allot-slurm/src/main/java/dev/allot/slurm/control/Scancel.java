package dev.allot.slurm.control;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.JobCancel;
import dev.allot.api.TaskSignal;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmCluster;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmJob;
import dev.allot.slurm.common.SlurmJobId;
import dev.allot.slurm.common.SlurmJobs;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmProgram;
import dev.allot.slurm.common.SlurmState;
import dev.allot.slurm.common.SlurmSyntax;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Cancels or signals jobs. */
public final class Scancel implements SlurmProgram {
  private static final int PAUSES_FOR_A_SENDER = 15;
  private static final List<String> FILTERS =
      List.of("account", "me", "name", "nodelist", "partition", "state", "user");

  /** A job's grace period, and time for its peer to report. */
  private static final Duration ENDING_PATIENCE = Duration.ofSeconds(35);

  private static final Duration PAUSE = Duration.ofMillis(250);

  private final SlurmCaller caller;
  private final Queue<Job> stillRunning = new ConcurrentLinkedQueue<>();

  public Scancel(SlurmCaller caller) {
    this.caller = caller;
  }

  @Override
  public SlurmSyntax syntax() {
    return SlurmSyntax.of(
            "[JOB[_INDEX]...]",
            "account,A= batch,b clusters,M= full,f me name,jobname,n= nodelist,w= partition,p= signal,s= state,t= user,u=",
            "ctld hurry,H quiet,Q")
        .refusing("interactive,i", "look with squeue first")
        .lacking("qos,q= reservation,R= sibling= wckey=")
        .reading(
            """
            SCANCEL_ACCOUNT=account SCANCEL_BATCH=batch SCANCEL_FULL=full
            SCANCEL_INTERACTIVE=interactive SCANCEL_NAME=name SCANCEL_PARTITION=partition
            SCANCEL_QOS=qos SCANCEL_STATE=state SCANCEL_USER=user/me SCANCEL_WCKEY=wckey
            SLURM_CLUSTERS=clusters SCANCEL_CTLD SCANCEL_HURRY SCANCEL_VERBOSE
            """);
  }

  @Override
  public int run(SlurmOptions given) {
    int exitCode = cancelOrSignal(given);
    awaitEnds();
    return exitCode;
  }

  /** The pool answers a cancel before a grace period is over. */
  private void awaitEnds() {
    long deadline = System.nanoTime() + ENDING_PATIENCE.toNanos();
    for (Job cancelled : stillRunning) {
      while (caller.client().job(cancelled.id()).running() > 0) {
        if (System.nanoTime() - deadline > 0) {
          caller.say("scancel: warning: job " + cancelled.id() + " is cancelled, but still runs");
          break;
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }

  private int cancelOrSignal(SlurmOptions given) {
    SlurmCluster.refuseOthers(given);
    SlurmOptions options = withinOwnJobs(oneValueEach(given));
    List<SlurmJobId> typed = SlurmJobId.parseAll(options.operands());
    boolean filtered = FILTERS.stream().anyMatch(given::has);
    // A variable only narrows a choice, so that `scancel $NO_IDS` cancels nothing.
    boolean chosen = FILTERS.stream().anyMatch(given.typed()::has);
    if (typed.isEmpty() && (!chosen || !options.operands().isEmpty())) {
      throw new SlurmError("No job identification provided");
    }
    String signal = TaskSignal.nameOf(options.value("signal").orElse("KILL"));
    if (!TaskSignal.NAMES.contains(signal)) {
      throw new SlurmError("Unknown job signal: " + signal);
    }
    var pool = new SlurmJobs(caller.client(), SlurmCluster.users(options, caller));
    List<SlurmJobId> ids = pool.resolve(typed);
    if (!signal.equals("KILL")) {
      String to =
          options.has("full")
              ? TaskSignal.ALL
              : options.has("batch") ? TaskSignal.MAIN : SlurmCluster.STEPS;
      return signal(find(options, ids, pool.folding(true)), ids, new TaskSignal(signal, to));
    }
    Set<Long> whole =
        ids.stream()
            .filter(id -> id.indexes().isEmpty())
            .map(SlurmJobId::job)
            .collect(Collectors.toSet());
    if (!filtered && whole.size() == ids.size()) {
      return cancelWhole(ids, pool.folding(true));
    }
    return cancel(options, ids, whole, pool);
  }

  private int cancelWhole(List<SlurmJobId> ids, SlurmJobs pool) {
    Map<Long, Job> jobs = new ConcurrentHashMap<>();
    Map<Long, List<SlurmJob>> shown = new ConcurrentHashMap<>();
    int exitCode =
        forEach(
            ids,
            id ->
                pool.record(id.job())
                    .ifPresent(
                        job -> {
                          jobs.put(id.job(), job);
                          if (ids.size() > 1 && job.waiting() > 0) {
                            shown.put(id.job(), pool.withIds(List.of(id)));
                          }
                        }));
    return Math.max(
        exitCode,
        followersFirst(
            List.copyOf(jobs.values()),
            job -> shown.getOrDefault(job.id(), List.of()),
            job -> cancelJob(job.lane(), job.job())));
  }

  /** The end of a job would start one that waits for it, so those go one by one, newest first. */
  private <T> int followersFirst(
      List<T> targets, Function<T, List<SlurmJob>> shown, Consumer<T> cancel) {
    Map<Boolean, List<T>> byWait =
        targets.stream()
            .collect(
                Collectors.partitioningBy(
                    target -> shown.apply(target).stream().anyMatch(SlurmJob::awaitsJobs)));
    int exitCode =
        requireNonNull(byWait.get(true)).stream()
            .sorted(
                Comparator.comparing(
                    target -> shown.apply(target).getFirst(), SlurmJob.BY_SUBMISSION.reversed()))
            .map(target -> forEach(List.of(target), cancel))
            .reduce(0, Math::max);
    return Math.max(exitCode, forEach(requireNonNull(byWait.get(false)), cancel));
  }

  private int cancel(SlurmOptions options, List<SlurmJobId> ids, Set<Long> whole, SlurmJobs pool) {
    boolean onlyWaiting = statesIn(options).equals(Set.of(SlurmState.PENDING));
    // These two tell an array's elements apart, as the pool does for those that wait. Otherwise one
    // call cancels them all.
    boolean byElement = (options.has("state") && !onlyWaiting) || options.has("nodelist");
    Predicate<SlurmJob> withItsJob =
        job -> !byElement && job.isFromSlurm() && (ids.isEmpty() || whole.contains(job.job()));

    Set<Long> seen = new HashSet<>();
    List<SlurmJob> found = find(options, ids, pool.folding(!byElement));
    if (found.stream().anyMatch(job -> job.indexes().size() > 1 && !withItsJob.test(job))) {
      found = find(options, ids, pool.folding(false));
    }
    if (onlyWaiting) {
      return followersFirst(
          List.copyOf(found.stream().collect(Collectors.groupingBy(SlurmJob::job)).values()),
          waiting -> waiting,
          waiting -> cancelWaiting(waiting, withItsJob));
    }
    List<SlurmJob> targets =
        found.stream()
            // Or those that wait would start in the room that the others leave.
            .sorted(Comparator.comparing(SlurmJob::state))
            .filter(job -> !withItsJob.test(job) || seen.add(job.job()))
            .toList();
    return followersFirst(
        targets,
        List::of,
        job -> {
          if (withItsJob.test(job)) {
            cancelJob(job.lane(), job.poolName());
          } else {
            var _ = caller.client().cancel(job.task());
          }
        });
  }

  /** The pool spares any that have started since they were listed. */
  private void cancelWaiting(List<SlurmJob> ofOneJob, Predicate<SlurmJob> withItsJob) {
    SlurmJob first = ofOneJob.getFirst();
    Consumer<@Nullable List<String>> cancel =
        tasks -> {
          var _ =
              caller.client().cancelJob(new JobCancel(first.lane(), first.poolName(), true, tasks));
        };
    if (withItsJob.test(first)) {
      cancel.accept(null);
    } else {
      ofOneJob.stream()
          .map(SlurmJob::task)
          .gather(Gatherers.windowFixed(JobCancel.MOST_TASKS))
          .forEach(cancel);
    }
  }

  /** Unlike squeue's, these filters take no lists, and a repeated one replaces the earlier. */
  private static SlurmOptions oneValueEach(SlurmOptions given) {
    for (String filter : List.of("account", "partition", "state", "user")) {
      if (given.value(filter).orElse("").contains(",")) {
        throw new SlurmError("--" + filter + " takes one value; call scancel for each");
      }
    }
    return given.only(each -> given.lastOf(each.name()).orElseThrow().equals(each));
  }

  /** People type {@code scancel -t PENDING}, and count on Slurm to spare their colleagues' jobs. */
  private static SlurmOptions withinOwnJobs(SlurmOptions typed) {
    return typed.operands().isEmpty() && !typed.has("user")
        ? typed.over(List.of(new SlurmOptions.Setting("me", "")))
        : typed;
  }

  /** A cancel misses what is stored after it, so it is repeated while the job's sender goes on. */
  private void cancelJob(String lane, String job) {
    long stored = -1;
    for (int idlePauses = 0; ; idlePauses++) {
      List<Job> parts = caller.client().cancelJob(lane, job);
      long now = parts.stream().mapToLong(Job::total).sum();
      boolean whole =
          parts.stream().allMatch(part -> part.openParts() == null || part.openParts().isEmpty());
      idlePauses = now == stored ? idlePauses : 0;
      if (!whole && idlePauses == PAUSES_FOR_A_SENDER) {
        caller.say("scancel: warning: " + job + " was never sent whole, and its sender may go on");
      }
      if (idlePauses == PAUSES_FOR_A_SENDER
          || (whole
              && (stored == now
                  || (stored < 0 && parts.stream().allMatch(part -> part.waiting() == 0))))) {
        parts.stream().filter(part -> part.running() > 0).forEach(stillRunning::add);
        return;
      }
      stored = now;
      LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
    }
  }

  private static Set<SlurmState> statesIn(SlurmOptions options) {
    Set<SlurmState> states = SlurmState.unfinished();
    if (options.has("state")) {
      states.retainAll(SlurmState.parse(options.list("state")));
    }
    return states;
  }

  private List<SlurmJob> find(SlurmOptions options, List<SlurmJobId> ids, SlurmJobs pool) {
    Set<SlurmState> states = statesIn(options);
    Predicate<SlurmJob> wanted =
        SlurmCluster.jobFilter(options.only(each -> !each.name().equals("name")), caller)
            .and(job -> options.value("name").map(job.name()::equals).orElse(true))
            .and(job -> states.contains(job.state()));
    return ids.isEmpty()
        ? pool.inStates(states, 0, wanted)
        : pool.withIds(ids).stream().filter(wanted).toList();
  }

  private int signal(List<SlurmJob> jobs, List<SlurmJobId> ids, TaskSignal signal) {
    List<SlurmJob> running = jobs.stream().filter(job -> job.state().isOnAPeer()).toList();
    int exitCode = forEach(running, job -> caller.client().signal(job.task(), signal));
    for (SlurmJobId id : ids) {
      if (running.stream().noneMatch(job -> job.job() == id.job())) {
        boolean waits = jobs.stream().anyMatch(job -> job.job() == id.job());
        caller.say(
            "scancel: error: Kill job error on job id "
                + id
                + (waits ? ": Job is pending execution" : ": Invalid job id specified"));
        exitCode = 1;
      }
    }
    return exitCode;
  }

  /** One that fails must not spare the others. Returns the exit code. */
  private <T> int forEach(List<T> targets, Consumer<T> action) {
    Function<T, Integer> attempt =
        target -> {
          try {
            action.accept(target);
            return 0;
          } catch (ApiException e) {
            caller.say("scancel: error: " + e.getMessage());
            return 1;
          }
        };
    return targets.stream()
        .gather(Gatherers.mapConcurrent(SlurmJobs.CALLS_AT_ONCE, attempt))
        .reduce(0, Math::max);
  }
}
