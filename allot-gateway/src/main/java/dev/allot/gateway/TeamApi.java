package dev.allot.gateway;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.AuditPage;
import dev.allot.api.Charges;
import dev.allot.api.Demand;
import dev.allot.api.ExecRequest;
import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.JobCancel;
import dev.allot.api.JobChange;
import dev.allot.api.JobClose;
import dev.allot.api.JobPage;
import dev.allot.api.JobQuery;
import dev.allot.api.JobRerun;
import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.OpenPart;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Pause;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.Reply;
import dev.allot.api.RerunProgress;
import dev.allot.api.ResultPage;
import dev.allot.api.Resume;
import dev.allot.api.Revocation;
import dev.allot.api.Sender;
import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.api.TaskSignal;
import dev.allot.api.Token;
import dev.allot.api.Upgrade;
import dev.allot.api.Usage;
import dev.allot.api.Waits;
import dev.allot.gateway.lane.Precondition;
import dev.allot.gateway.pool.PeerReadings;
import dev.allot.gateway.submit.Caller;
import dev.allot.gateway.task.EntryCalls;
import dev.allot.lane.FileLane;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.shard.audit.AuditFilter;
import dev.allot.view.JoinTerms;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What any token but the admin's allows: its own lanes and their tasks, and a look at the pool as a
 * whole.
 */
public final class TeamApi implements PoolApi {
  /** It passes, so clients that wait for results outlast the pause. */
  public static final ApiError SUSPENDED =
      new ApiError(
          ApiError.Code.UNAVAILABLE,
          "the pool has gone back in time, and may have forgotten that a token was revoked, so teams' tokens are suspended until its operator has run `allot resume`");

  private static final String CONFINED =
      "Authorization: this job's token works only for its own task. For more, its lane needs `jobs_may_submit: true`";

  private final PoolApi pool;
  private final String subtree;
  private final boolean readOnly;
  private final @Nullable Sender sender;
  private final boolean suspended;

  private final @Nullable Holder holder;

  /**
   * The running task whose token this is.
   *
   * @param confined the token works only for that task, and not in its whole lane
   * @param visible where its tasks may name jobs: its lane, or its sender's subtree if that is its
   *     source
   */
  private record Holder(Task task, boolean confined, String visible) {}

  /** The empty subtree is the whole pool. */
  public TeamApi(PoolApi pool, String subtree, boolean readOnly, Sender sender) {
    this(pool, subtree, readOnly, sender, false);
  }

  public TeamApi(PoolApi pool, String subtree, boolean readOnly, Sender sender, boolean suspended) {
    this(pool, subtree, readOnly, sender, suspended, null);
  }

  /**
   * What is left of its source's rights for the token of an attempt. It acts as the task's sender,
   * who after a rerun may be another than the source, and alone can enter the task and get it.
   */
  public static TeamApi ofAttempt(PoolApi source, Task task, boolean confined) {
    TeamApi team =
        source instanceof TeamApi own ? own : new TeamApi(source, "", false, Sender.ADMIN);
    checkArgument(team.covers(task.lane()));
    Sender sender =
        task.submitter() == null
            ? null
            : new Sender(task.submitter(), requireNonNull(team.sender).account());
    String visible = Objects.equals(sender, team.sender) ? team.subtree : task.lane();
    return new TeamApi(
        team.pool,
        task.lane(),
        team.readOnly,
        sender,
        team.suspended,
        new Holder(task, confined, visible));
  }

  private TeamApi(
      PoolApi pool,
      String subtree,
      boolean readOnly,
      @Nullable Sender sender,
      boolean suspended,
      @Nullable Holder holder) {
    this.holder = holder;
    this.suspended = suspended;
    this.pool = pool;
    this.subtree = subtree;
    this.readOnly = readOnly;
    this.sender = sender;
  }

  public boolean suspended() {
    return suspended;
  }

  public boolean covers(String lane) {
    return Lane.within(lane, subtree);
  }

  public boolean readOnly() {
    return readOnly;
  }

  @Override
  public void submit(TaskBatch batch, @Nullable Caller caller, Reply<List<Submission>> reply) {
    List<OpenPart> parts = batch.partsOrDefault();
    if (mayChange(reply)
        && allAllowed(batch.tasks(), reply)
        && IntStream.range(0, parts.size())
            .allMatch(i -> allowed(parts.get(i).lane(), "parts[" + i + "].lane", reply))) {
      pool.submit(batch, narrowed(caller), reply);
    }
  }

  @Override
  public void conflicts(
      List<TaskRequest> tasks, @Nullable Caller caller, Reply<List<Integer>> reply) {
    // Its answer would confirm a guess at a sealed value.
    if (mayChange(reply) && allAllowed(tasks, reply)) {
      pool.conflicts(tasks, narrowed(caller), reply);
    }
  }

  private Caller narrowed(@Nullable Caller caller) {
    return Caller.orAnonymous(caller).narrowedTo(sender, visible());
  }

  /** The lane or group whose jobs its tasks may name. */
  public String visible() {
    return holder == null ? subtree : holder.visible;
  }

  private boolean allAllowed(List<TaskRequest> tasks, Reply<?> reply) {
    for (int i = 0; i < tasks.size(); i++) {
      if (!allowed(tasks.get(i).lane(), "tasks[" + i + "].lane", reply)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void task(String id, long waitMs, Reply<Task> reply) {
    ifOwn(
        id,
        reply,
        task -> {
          if (waitMs == 0 || task.result() != null) {
            reply.ok(task);
          } else {
            pool.task(id, waitMs, reply);
          }
        });
  }

  @Override
  public void laneOf(Task task, Reply<String> reply) {
    adminOnly(reply);
  }

  @Override
  public void cancel(String id, Reply<Task> reply) {
    if (mayChange(reply)) {
      ifOwn(id, reply, _ -> pool.cancel(id, reply));
    }
  }

  @Override
  public void signalRevision(String id, Reply<String> reply) {
    ifOwn(id, reply, _ -> pool.signalRevision(id, reply));
  }

  @Override
  public void signal(String id, TaskSignal signal, @Nullable String revision, Reply<Task> reply) {
    if (mayChange(reply)) {
      ifOwn(id, reply, _ -> pool.signal(id, signal, revision, reply));
    }
  }

  @Override
  public void requeue(String id, int attempt, Reply<Task> reply) {
    if (mayChange(reply)) {
      ifOwn(id, reply, _ -> pool.requeue(id, attempt, reply));
    }
  }

  @Override
  public void enter(String id, ExecRequest request, Sender caller, Reply<EntryCalls.Pass> reply) {
    if (holder != null && !holder.task.id().equals(id)) {
      forbid(reply, "Authorization: a job's token can enter only its own task");
    } else if (mayChange(reply)) {
      // Only a job's token has no sender, and its own task then admits only the admin.
      Sender entrant = requireNonNullElse(sender, Sender.ADMIN);
      ifOwn(id, reply, _ -> pool.enter(id, request, entrant, reply));
    }
  }

  @Override
  public void addUse(Task task, Reply<Task> reply) {
    ifOwn(task, reply, _ -> pool.addUse(task, reply));
  }

  @Override
  public void fileLane(String lane, boolean write, Reply<FileLane> reply) {
    if ((!write || mayChange(reply)) && allowed(lane, "lane", reply)) {
      pool.fileLane(lane, write, reply);
    }
  }

  @Override
  public void why(String id, Reply<Explanation> reply) {
    ifOwn(id, reply, _ -> pool.why(id, reply));
  }

  @Override
  public void output(String id, OutputQuery query, Reply<Output> reply) {
    ifOwn(id, reply, _ -> pool.output(id, readOnly ? query.asOnlooker() : query, reply));
  }

  @Override
  public void results(
      @Nullable String lane,
      @Nullable String job,
      @Nullable String after,
      long waitMs,
      Reply<ResultPage> reply) {
    if (allowed(lane, "lane", reply)) {
      pool.results(requireNonNullElse(lane, subtree), job, after, waitMs, reply);
    }
  }

  @Override
  public void tasks(TaskQuery query, @Nullable String after, int limit, Reply<TaskPage> reply) {
    Task own = confinedTo();
    if (own != null) {
      // Slurm's commands find even their own job in a list.
      pool.tasks(
          query.inLane(subtree).ofJob(own.job()).withKey(own.key()).folding(false),
          after,
          limit,
          reply.mapping(
              page ->
                  new TaskPage(
                      page.tasks().stream()
                          .filter(task -> task.id().equals(own.id()))
                          .filter(task -> query.job() == null || query.job().equals(task.job()))
                          .filter(task -> query.key() == null || query.key().equals(task.key()))
                          .toList(),
                      page.next(),
                      page.unreachableShards())));
    } else if (allowed(query.lane(), "lane", reply)) {
      pool.tasks(query.inLane(requireNonNullElse(query.lane(), subtree)), after, limit, reply);
    }
  }

  @Override
  public void date(Reply<Long> reply) {
    pool.date(reply);
  }

  @Override
  public void charges(
      @Nullable String lane, Charges.By by, long sinceMs, long untilMs, Reply<Charges> reply) {
    if (allowed(lane, "lane", reply)) {
      pool.charges(requireNonNullElse(lane, subtree), by, sinceMs, untilMs, reply);
    }
  }

  @Override
  public void jobs(@Nullable String lane, String job, Reply<List<Job>> reply) {
    if (allowed(lane, "lane", reply)) {
      pool.jobs(requireNonNullElse(lane, subtree), job, reply);
    }
  }

  @Override
  public void jobPage(JobQuery query, @Nullable String after, Reply<JobPage> reply) {
    if (allowed(query.lane(), "lane", reply)) {
      pool.jobPage(query.inLane(requireNonNullElse(query.lane(), subtree)), after, reply);
    }
  }

  @Override
  public void cancelJob(JobCancel cancel, @Nullable String revision, Reply<List<Job>> reply) {
    String lane = cancel.lane();
    String job = cancel.job();
    if (isConfinedToJob(lane, job)) {
      // As `scancel $SLURM_JOB_ID` does. An array has others' tasks.
      Consumer<List<Job>> ifAlone =
          found -> {
            if (found.stream().mapToLong(Job::total).sum() > 1) {
              forbid(reply, CONFINED);
            } else if (mayChange(reply)) {
              pool.cancelJob(cancel, revision, reply);
            }
          };
      pool.jobs(lane, job, Reply.of(ifAlone, reply::fail));
    } else if (mayChange(reply) && allowed(lane, "lane", reply)) {
      pool.cancelJob(cancel, revision, reply);
    }
  }

  @Override
  public void job(long id, Reply<Job> reply) {
    pool.job(id, onlyOwnJob(reply));
  }

  @Override
  public void jobWithSpareId(long id, Reply<Job> reply) {
    pool.jobWithSpareId(id, onlyOwnJob(reply));
  }

  private Reply<Job> onlyOwnJob(Reply<Job> reply) {
    Consumer<Job> ifOwn =
        job -> {
          Task own = confinedTo();
          if (own != null && !job.job().equals(own.job())) {
            forbid(reply, CONFINED);
          } else if (Lane.within(job.lane(), subtree)) {
            reply.ok(job);
          } else {
            forbid(
                reply, "id: this token is for lane " + subtree + ", and the job is another team's");
          }
        };
    return Reply.of(ifOwn, reply::fail);
  }

  @Override
  public void jobRevision(String lane, String job, Reply<String> reply) {
    if (isConfinedToJob(lane, job) || allowed(lane, "lane", reply)) {
      pool.jobRevision(lane, job, reply);
    }
  }

  @Override
  public void changeJob(JobChange change, @Nullable String revision, Reply<List<Job>> reply) {
    if (mayChange(reply) && allowed(change.lane(), "lane", reply)) {
      pool.changeJob(change, revision, reply);
    }
  }

  @Override
  public void closeJob(JobClose close, @Nullable String revision, Reply<List<Job>> reply) {
    if (mayChange(reply) && allowed(close.lane(), "lane", reply)) {
      pool.closeJob(close, revision, reply);
    }
  }

  @Override
  public void rerunJob(
      JobRerun rerun,
      @Nullable String revision,
      @Nullable Caller caller,
      Reply<RerunProgress> reply) {
    if (holder != null) {
      forbid(reply, "Authorization: a job's token can run no job again");
    } else if (mayChange(reply) && allowed(rerun.lane(), "lane", reply)) {
      pool.rerunJob(rerun, revision, narrowed(caller), reply);
    }
  }

  @Override
  public void usage(long sinceMs, int steps, Reply<Usage> reply) {
    pool.usage(sinceMs, steps, reply.mapping(this::ownUsage));
  }

  @Override
  public void audit(AuditFilter filter, @Nullable String after, Reply<AuditPage> reply) {
    if (allowed(filter.query().lane(), "lane", reply)) {
      pool.audit(filter.forTeam(subtree), after, reply);
    }
  }

  @Override
  public BackupApi backups() {
    throw new ApiException(
        ApiError.Code.FORBIDDEN, "Authorization: this call needs the admin token");
  }

  @Override
  public void waitsSince(@Nullable String lane, long sinceMs, Reply<Waits> reply) {
    if (allowed(lane, "lane", reply)) {
      pool.waitsSince(requireNonNullElse(lane, subtree), sinceMs, reply);
    }
  }

  @Override
  public void waits(Reply<Waits> reply) {
    pool.waits(reply.mapping(this::ownWaits));
  }

  @Override
  public void demand(Reply<Demand> reply) {
    ifWholePool(reply, () -> pool.demand(reply));
  }

  @Override
  public void readings(Reply<PeerReadings> reply) {
    ifWholePool(reply, () -> pool.readings(reply));
  }

  private void ifWholePool(Reply<?> reply, Runnable call) {
    if (subtree.isEmpty()) {
      call.run();
    } else {
      forbid(
          reply,
          "Authorization: this call needs a token for the whole pool, which may be read-only");
    }
  }

  @Override
  public void cordon(String peer, boolean on, Reply<List<Peers.Peer>> reply) {
    adminOnly(reply);
  }

  @Override
  public void noteDrain() {
    throw new IllegalStateException("only the admin drains");
  }

  @Override
  public void forget(String disk, Reply<Boolean> reply) {
    adminOnly(reply);
  }

  @Override
  public void ledger(Reply<LedgerReport> reply) {
    pool.ledger(reply.mapping(this::ownLedger));
  }

  @Override
  public void status(Reply<PoolStatus> reply) {
    pool.status(reply.mapping(this::ownStatus));
  }

  @Override
  public void lanes(Reply<Lanes> reply) {
    pool.lanes(reply.mapping(this::ownLanes));
  }

  @Override
  public void previewLanes(Lanes lanes, boolean force, Reply<Lanes> reply) {
    if (subtree.isEmpty()) {
      pool.previewLanes(lanes, force, reply);
      return;
    }
    // A refusal would tell of other teams' lanes and tokens, so only the team's part is tried.
    LaneTree.validate(lanes);
    Lanes own = new Lanes(ownNodes(lanes.lanes(), ""), lanes.retention());
    if (own.lanes().isEmpty()) {
      reply.ok(ownLanes(own));
    } else {
      pool.previewLanes(own, true, reply.mapping(this::ownLanes));
    }
  }

  @Override
  public void upgrade(Reply<Upgrade> reply) {
    pool.upgrade(reply);
  }

  @Override
  public void pause(Reply<Pause> reply) {
    adminOnly(reply);
  }

  @Override
  public void resume(Resume wanted, Reply<Pause> reply) {
    adminOnly(reply);
  }

  @Override
  public void finishUpgrade(Reply<Upgrade> reply) {
    adminOnly(reply);
  }

  @Override
  public void stops(Reply<Stops> reply) {
    pool.stops(reply);
  }

  @Override
  public void planStops(StopRequest.Action action, StopRequest request, Reply<Stops> reply) {
    adminOnly(reply);
  }

  @Override
  public void peers(Reply<Peers> reply) {
    pool.peers(reply);
  }

  @Override
  public void found(Lanes lanes, String adminTokenHash, int shards, Reply<Peers> reply) {
    adminOnly(reply);
  }

  @Override
  public void setLanes(Lanes lanes, boolean force, Reply<Lanes> reply) {
    adminOnly(reply);
  }

  @Override
  public void revision(Reply<Long> reply) {
    adminOnly(reply);
  }

  @Override
  public PoolApi onlyIf(Precondition condition) {
    return new TeamApi(pool.onlyIf(condition), subtree, readOnly, sender, suspended, holder);
  }

  @Override
  public void tokens(Reply<List<Token>> reply) {
    adminOnly(reply);
  }

  @Override
  public void addToken(Token wanted, String hash, Reply<Token> reply) {
    adminOnly(reply);
  }

  @Override
  public void addJoinToken(Token wanted, String hash, JoinTerms terms, Reply<Token> reply) {
    adminOnly(reply);
  }

  @Override
  public void revokeWorker(String peer, Reply<List<String>> reply) {
    adminOnly(reply);
  }

  @Override
  public void drainWorker(String peer, @Nullable Long withinMs, Reply<Boolean> reply) {
    adminOnly(reply);
  }

  @Override
  public void revokeToken(String name, Reply<Revocation> reply) {
    adminOnly(reply);
  }

  @Override
  public void replaceAdminToken(String hash, Reply<Revocation> reply) {
    adminOnly(reply);
  }

  @Override
  public void forTeam(String tokenHash, Reply<PoolApi> reply) {
    adminOnly(reply);
  }

  @Override
  public void forceRecovery(@Nullable Integer shard, boolean confirmed, Reply<String> reply) {
    adminOnly(reply);
  }

  /** The subtree, under the groups that lead to it. */
  private Lanes ownLanes(Lanes all) {
    return subtree.isEmpty() ? all : new Lanes(ownNodes(all.lanes(), ""), all.retention(), true);
  }

  private Map<String, Lanes.Node> ownNodes(Map<String, Lanes.Node> nodes, String prefix) {
    Map<String, Lanes.Node> own = new TreeMap<>();
    nodes.forEach(
        (name, node) -> {
          String path = prefix + name;
          if (path.equals(subtree)) {
            own.put(name, node);
          } else if (subtree.startsWith(path + "/")) {
            own.put(name, node.withChildren(ownNodes(node.children(), path + "/")));
          }
        });
    return own;
  }

  private Usage ownUsage(Usage all) {
    return new Usage(
        all.fromMs(), all.stepMs(), own(all.lanes(), Usage.Lane::lane), all.unreachableShards());
  }

  private Waits ownWaits(Waits all) {
    return new Waits(own(all.lanes(), Waits.Lane::lane), all.unreachableShards(), all.history());
  }

  private LedgerReport ownLedger(LedgerReport all) {
    Map<String, LedgerReport.Lane> own =
        new TreeMap<>(Maps.filterKeys(all.lanes(), lane -> Lane.within(lane, subtree)));
    return new LedgerReport(
        all.mintedMs(),
        all.spentMs(),
        all.heldMs(),
        own,
        all.holders(),
        all.unreachableShards(),
        all.frozenMs(),
        all.writtenOffMs());
  }

  private PoolStatus ownStatus(PoolStatus all) {
    return all.showing(
        own(all.lanes(), PoolStatus.Lane::lane),
        all.troubles().stream().map(this::ownTrouble).distinct().toList());
  }

  /** The details may tell of another team's work. */
  private PoolStatus.Trouble ownTrouble(PoolStatus.Trouble trouble) {
    return subtree.isEmpty()
        ? trouble
        : new PoolStatus.Trouble(
            trouble.peer(),
            trouble.host(),
            "is avoided for some work; a token for the whole pool shows why",
            trouble.relieved());
  }

  private <T> List<T> own(List<T> entries, Function<T, String> laneOf) {
    return entries.stream().filter(entry -> Lane.within(laneOf.apply(entry), subtree)).toList();
  }

  private void ifOwn(String id, Reply<?> reply, Consumer<Task> action) {
    pool.task(id, 0, Reply.of(task -> ifOwn(task, reply, action), reply::fail));
  }

  private void ifOwn(Task task, Reply<?> reply, Consumer<Task> action) {
    Consumer<String> onLane =
        lane -> {
          Task own = confinedTo();
          if (own != null && !task.id().equals(own.id())) {
            forbid(reply, CONFINED);
          } else if (Lane.within(lane, subtree)) {
            action.accept(task);
          } else {
            forbid(
                reply,
                "id: this token is for lane " + subtree + ", and the task is another team's");
          }
        };
    pool.laneOf(task, Reply.of(onLane, reply::fail));
  }

  private boolean isConfinedToJob(String lane, String job) {
    Task own = confinedTo();
    return own != null && subtree.equals(lane) && job.equals(own.job());
  }

  private @Nullable Task confinedTo() {
    return holder != null && holder.confined ? holder.task : null;
  }

  private boolean allowed(@Nullable String lane, String field, Reply<?> reply) {
    if (confinedTo() != null) {
      forbid(reply, CONFINED);
      return false;
    }
    boolean allowed = lane == null || Lane.within(lane, subtree);
    if (!allowed) {
      forbid(reply, field + ": this token is for lane " + subtree + ", not '" + lane + "'");
    }
    return allowed;
  }

  private boolean mayChange(Reply<?> reply) {
    if (readOnly) {
      forbid(reply, "Authorization: this token is read-only");
    }
    return !readOnly;
  }

  private static void adminOnly(Reply<?> reply) {
    forbid(reply, "Authorization: this call needs the admin token");
  }

  private static void forbid(Reply<?> reply, String message) {
    reply.fail(new ApiError(ApiError.Code.FORBIDDEN, message));
  }
}
