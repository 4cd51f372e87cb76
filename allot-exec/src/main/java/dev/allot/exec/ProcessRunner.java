package dev.allot.exec;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Suppliers;
import dev.allot.api.ExecRequest;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.TaskRequest;
import dev.allot.env.Address;
import dev.allot.env.RecoveredRun;
import dev.allot.env.RunHandle;
import dev.allot.env.Runner;
import dev.allot.env.TaskName;
import dev.allot.exec.cell.CellMaker;
import dev.allot.exec.cell.CellPool;
import dev.allot.exec.config.ExecConfig;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.config.OutputKeeper;
import dev.allot.exec.config.OutputKeeper.Keepers;
import dev.allot.exec.entry.EnteredCommand;
import dev.allot.exec.entry.FarRank;
import dev.allot.exec.health.Check;
import dev.allot.exec.health.GpuProbe;
import dev.allot.exec.health.HealthProgram;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.LeaseTimer;
import dev.allot.exec.host.Vigil;
import dev.allot.exec.image.PeerImages;
import dev.allot.exec.image.UnpackedImage;
import dev.allot.exec.isolation.Isolation;
import dev.allot.exec.keep.FoundRun;
import dev.allot.exec.keep.KeptRun;
import dev.allot.exec.keep.RunSearch;
import dev.allot.exec.keep.Surroundings;
import dev.allot.exec.limit.Capacity;
import dev.allot.exec.limit.Cgroups;
import dev.allot.exec.limit.CpuPriority;
import dev.allot.exec.limit.ScratchWatch;
import dev.allot.exec.mount.HiddenPaths;
import dev.allot.exec.output.FirstAddress;
import dev.allot.exec.output.HeldOutput;
import dev.allot.exec.output.OutputStore;
import dev.allot.exec.output.RunOutput;
import dev.allot.exec.run.CommandRun;
import dev.allot.exec.run.Launcher;
import dev.allot.exec.run.MachineEnd;
import dev.allot.exec.run.RightOfWay;
import dev.allot.exec.run.Sleepers;
import dev.allot.exec.run.StuckRuns;
import dev.allot.log.Log;
import dev.allot.spec.TaskSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs commands as isolated processes. Only {@link #close} blocks, and callbacks go through the
 * loop.
 */
public final class ProcessRunner implements Runner, AutoCloseable {
  private static final int REVIEW_PERIOD_SECONDS = 5;
  private static final int HIDING_PERIOD_MS = 200;
  private static final String NOT_KEPT =
      "tasks will not outlive this peer, so a restart waits for them, as ";
  private static final int REHEARSAL_MEMORY_MB = 64;
  private static final long BRIEF_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private final ExecConfig config;
  private final IsolationSource isolation;
  private final CpuPriority priority;
  private final Cgroups cgroups;
  private final LeaseTimer lease;
  private final Executor loop;
  private final Log log;
  private final HiddenPaths hidden;
  private final OutputStore outputs;
  private final long memoryMb;
  private final long spareMb;
  private final long lastResortMb;
  private final Set<CommandRun> runs = ConcurrentHashMap.newKeySet();
  private final RightOfWay rightOfWay = new RightOfWay(runs, this::answer);
  private final MachineEnd machineEnd = new MachineEnd();
  private final StuckRuns stuckRuns;
  private final AtomicLong vacatedMb = new AtomicLong();
  private final AtomicLong rehearsals = new AtomicLong();
  private final AtomicBoolean everUsed = new AtomicBoolean();

  /**
   * One thread for each live command, and one for each stream that is being copied, so the worker
   * bounds it. Idle ones stay long, since making one holds up the loop for 0.4 ms.
   */
  private final Executor background =
      new ThreadPoolExecutor(
          0, Integer.MAX_VALUE, 1, TimeUnit.HOURS, new SynchronousQueue<>(), threads("allot-task"));

  /** Watches scratch space, leftovers and the list of secrets, and ends idle cells. */
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(threads("allot-cells"));

  private volatile @Nullable Launcher launcher;
  private volatile @Nullable FileSupply files;
  private volatile @Nullable PeerImages images;
  private volatile FarRank.@Nullable Starter farRanks;
  private volatile @Nullable Check health;
  private volatile @Nullable Check gpus;
  private volatile boolean lacksNamespaces;
  private volatile long briefEndAtNanos = System.nanoTime() - BRIEF_NANOS;
  private volatile boolean mayKeepRuns;
  private final Supplier<RunSearch> earlierRuns;
  private List<FoundRun> found = List.of();
  private final CompletableFuture<FileSupply> filesKnown = new CompletableFuture<>();
  private final CompletableFuture<Keepers> keepers = new CompletableFuture<>();
  private final AtomicReference<List<RecoveredRun>> recovered = new AtomicReference<>(List.of());

  /** Recovered runs whose files of output have no names yet, which only the worker knows. */
  private final AtomicInteger unnamed = new AtomicInteger();

  private volatile boolean keepsRuns;
  private volatile boolean leavesRuns;
  private volatile boolean drains;

  private @Nullable String place;
  private boolean closed;

  /** Asked at the first command, and again for as long as it fails. */
  interface IsolationSource {
    Isolation find() throws IOException;
  }

  private ProcessRunner(
      ExecConfig config,
      IsolationSource isolation,
      boolean useCgroups,
      Executor loop,
      Log log,
      HiddenPaths hidden) {
    this.isolation = isolation;
    priority = CpuPriority.find(log);
    cgroups = useCgroups ? Cgroups.ofPeer(priority, log) : Cgroups.NONE;
    lease = new LeaseTimer(cgroups.canFreeze());
    this.log = log;
    this.config = config;
    this.loop = loop;
    this.hidden = hidden;
    stuckRuns = new StuckRuns(config.folder().resolve("stuck"), log);
    earlierRuns = Suppliers.memoize(() -> new RunSearch(config.folder(), background, log));
    Integer givenMb = config.limits().memoryMb();
    long hostMb = Capacity.memoryMb(config.slots());
    memoryMb = givenMb != null ? givenMb : hostMb;
    spareMb = Capacity.lastResortMb(Math.max(memoryMb, hostMb), hostMb) - memoryMb;
    lastResortMb = Capacity.lastResortMb(memoryMb, hostMb);
    outputs =
        new OutputStore(
            config.folder().resolve("output"),
            OutputStore.BUDGET_BYTES,
            () -> Instant.ofEpochMilli(NANOSECONDS.toMillis(System.nanoTime())),
            lease.inTouch(),
            log);
  }

  /** Never fails for want of isolation: such a peer still runs synthetic tasks. */
  public static ProcessRunner open(ExecConfig config, Executor loop, Log log) {
    IsolationSource best = () -> config.isolate() ? Isolation.best() : Isolation.NONE;
    return open(config, best, config.slots() > 0, loop, log);
  }

  static ProcessRunner open(
      ExecConfig config, IsolationSource isolation, boolean useCgroups, Executor loop, Log log) {
    List<Path> secrets = new ArrayList<>(config.hidden());
    secrets.add(config.folder());
    ProcessRunner runner =
        new ProcessRunner(config, isolation, useCgroups, loop, log, new HiddenPaths(secrets));
    try {
      Folders.create(config.folder(), "rwx------");
      runner.hidden.publish();
    } catch (IOException e) {
      log.say("other peers on this host cannot learn what to hide of this one: " + e);
    }
    for (String name : config.taskUsers().unknownAllowed()) {
      log.say(
          "--allow-account: this host does not know "
              + name
              + " yet; its tasks go elsewhere until it does");
    }
    var _ =
        runner.timer.scheduleWithFixedDelay(
            runner.hidden::refresh, 0, REVIEW_PERIOD_SECONDS, TimeUnit.SECONDS);
    var _ =
        runner.timer.scheduleWithFixedDelay(
            runner::review, REVIEW_PERIOD_SECONDS, REVIEW_PERIOD_SECONDS, TimeUnit.SECONDS);
    var _ =
        runner.timer.scheduleWithFixedDelay(
            runner::keepHidden, HIDING_PERIOD_MS, HIDING_PERIOD_MS, TimeUnit.MILLISECONDS);
    return runner;
  }

  /** What {@link #keepRuns} would take over. A process that ends before that leaves it unharmed. */
  public List<RecoveredRun.Saved> findRuns() {
    return earlierRuns.get().saved();
  }

  /**
   * Lets runs outlive this process where they can, and takes over what the last one left. It
   * blocks, and must come before any command and before the peer asks to join, as the pool then
   * gives up the runs that the peer does not have. Returns the roots of their images.
   */
  public synchronized List<Path> keepRuns() throws IOException {
    String obstacle = config.slots() == 0 ? null : Surroundings.obstacle(cgroups);
    if (obstacle != null) {
      log.say(NOT_KEPT + obstacle);
    }
    mayKeepRuns = obstacle == null;
    keepsRuns = config.slots() == 0;
    RunSearch search = earlierRuns.get();
    CellMaker.Inherited left = search.inherited();
    if (left == null) {
      outputs.beginExpiry();
      stuckRuns.inherit(Set.of());
      return List.of();
    }
    Launcher made = null;
    try {
      made = config.slots() == 0 ? null : createLauncher(left);
    } catch (IOException e) {
      log.say("this peer cannot run commands yet: " + e);
    }
    Launcher owner = made;
    if (made == null) {
      // Its janitor then cleans up after them.
      left.vigil().close();
    }
    found = search.moveTo(made == null ? null : made.cellMaker());
    stuckRuns.inherit(
        found.stream()
            .map(run -> Path.of(run.parts().cell().folder()))
            .collect(Collectors.toSet()));
    unnamed.set(1 + (int) found.stream().filter(run -> run.saved().outcome() == null).count());
    named();
    recovered.set(
        found.stream()
            .<RecoveredRun>map(run -> new Recovered(run, requireNonNull(owner)))
            .toList());
    log.say("recovered " + found.size() + " of its last process's tasks");
    return found.stream()
        .map(FoundRun::image)
        .filter(Objects::nonNull)
        .map(image -> Path.of(image.root()))
        .toList();
  }

  private void named() {
    if (unnamed.decrementAndGet() == 0) {
      outputs.beginExpiry();
    }
  }

  @Override
  public void keepRunsFor(long ms) {
    Launcher ready = launcher;
    Vigil vigil = ready == null ? null : ready.cellMaker().vigil();
    try {
      if (vigil != null) {
        vigil.setPatience(Duration.ofMillis(ms));
      }
    } catch (IOException _) {
      // The launcher is being replaced, and the worker says it again.
    }
  }

  @Override
  public boolean keepsRuns() {
    return keepsRuns;
  }

  public boolean hasRecovered() {
    return !requireNonNull(recovered.get()).isEmpty();
  }

  @Override
  public List<RecoveredRun> recover() {
    return recovered.getAndSet(List.of());
  }

  @Override
  public void leaveRuns() {
    leavesRuns = true;
  }

  @Override
  public void leaveForGood() {
    drains = true;
    var _ = keepers.thenAccept(known -> known.all().forEach(OutputKeeper::leaveForGood));
  }

  private final class Recovered implements RecoveredRun {
    private final FoundRun found;
    private final Launcher owner;

    Recovered(FoundRun found, Launcher owner) {
      this.found = found;
      this.owner = owner;
    }

    @Override
    public Saved saved() {
      return found.saved();
    }

    @Override
    public RunHandle handle() {
      return found.kept;
    }

    @Override
    public Run resume(Launch launch, Consumer<Exit> onExit) {
      admitPeer();
      outputs.spare(launch);
      named();
      return new Attempt(launch, found).go(launch, onExit);
    }

    @Override
    public void discard() {
      if (saved().outcome() == null) {
        named();
      }
      background.execute(() -> found.destroy(owner.cellMaker()));
    }
  }

  /** Runs a command in the background, so that the first real one finds cells and loaded code. */
  public void prepare() {
    rehearse(_ -> {});
  }

  @Override
  public void rehearse(LongConsumer onLaunched) {
    if (config.slots() == 0) {
      // Its launcher would have no cgroups, and be killed at each lapse of the lease.
      answer(() -> onLaunched.accept(0));
      return;
    }
    TaskSpec task = TaskSpec.of(TaskRequest.command("", null, List.of("true")));
    Launch rehearsal =
        Launch.of(
            "rehearsal-" + rehearsals.incrementAndGet(),
            0,
            0,
            task,
            1,
            Map.of(),
            0,
            null,
            REHEARSAL_MEMORY_MB);
    // If it fails, the first real command tries again, and reports the fault.
    Attempt attempt = new Attempt(rehearsal, null).begin();
    attempt.go(
        rehearsal,
        _ -> {
          outputs.forget(rehearsal.taskId(), 0);
          onLaunched.accept(attempt.run.launching().ownMicros());
        });
  }

  @Override
  public Run start(Launch launch, Consumer<Exit> onExit) {
    admitPeer();
    return new Attempt(launch, null).go(launch, onExit);
  }

  @Override
  public Prepared prepare(Launch launch) {
    admitPeer();
    Attempt attempt = new Attempt(launch, null);
    return isFlooded() ? attempt : attempt.begin();
  }

  /**
   * Whether brief commands fill the slots. They wait for the CPU, and one that is prepared takes
   * more of that, in a cell of its own, though it may yet go to another peer.
   */
  private boolean isFlooded() {
    return runs.size() >= config.slots() && System.nanoTime() - briefEndAtNanos < BRIEF_NANOS;
  }

  /** Left until the first command, so that a peer which runs none stays where it was started. */
  private void admitPeer() {
    if (!everUsed.getAndSet(true)) {
      background.execute(priority::admitPeer);
    }
  }

  /** A run from its preparation to its report. Its thread and its go can come in either order. */
  private final class Attempt implements Prepared {
    private final RunOutput output;
    private final CommandRun run;
    private final CompletableFuture<Consumer<Exit>> listener = new CompletableFuture<>();
    private final boolean atMostOnce;
    private final boolean awaitsFiles;
    private final boolean wasFound;
    private boolean begun;
    private long startedAtMs;

    Attempt(Launch launch, @Nullable FoundRun found) {
      wasFound = found != null;
      awaitsFiles = wasFound && launch.process().files() != null;
      atMostOnce = launch.policy().runsAtMostOnce();
      KeptRun kept = found == null ? new KeptRun(background, log) : found.kept;
      kept.setLeft(() -> leavesRuns);

      run =
          new CommandRun(
              launch,
              lease,
              outputs,
              ProcessRunner.this::answer,
              rightOfWay,
              vacatedMb,
              files,
              images,
              farRanks,
              kept,
              found);
      output = run.output();
    }

    Attempt begin() {
      begun = true;
      runs.add(run);
      background.execute(
          () -> {
            if (awaitsFiles) {
              run.useFileStore(filesKnown.join());
            }
            Exit exit = execute(run, true);
            run.entrance().shut();
            run.executed();
            runs.remove(run);
            if (run.endedWithin(BRIEF_NANOS)) {
              briefEndAtNanos = System.nanoTime();
            }
            // A report may write to the disk, so it never runs on the thread that says go.
            Executor reporter = listener.isDone() ? Runnable::run : background;
            run.whenJudged(
                background,
                () -> {
                  var _ = listener.thenAcceptAsync(onExit -> blame(exit, onExit), reporter);
                });
          });
      return this;
    }

    @Override
    public Run go(Launch launch, Consumer<Exit> onExit) {
      startedAtMs = launch.startedAtMs();
      run.go(launch.speed());
      outputs.begin(output);
      listener.complete(onExit);
      if (!begun) {
        var _ = begin();
      }
      return run;
    }

    @Override
    public void discard() {
      run.abandon();
    }

    /** A failure is the machine's if the health check fails after it, and the task runs again. */
    private void blame(Exit exit, Consumer<Exit> onExit) {
      Check check = health;
      // A further member is always killed, and cannot know whether its ranks failed the task.
      boolean suspect = output.launch().idles() ? run.entrance().wasUsed() : !exit.killed();
      boolean failed = exit.code() != 0 && suspect && exit.peerFault() == null;
      var verdict = check != null && failed && !run.interrupted() ? check.again() : null;
      if (verdict == null || atMostOnce) {
        report(exit, onExit);
        return;
      }
      run.vacate();
      var _ =
          verdict.thenAcceptAsync(
              fault ->
                  report(fault.map(why -> exit.blaming("this peer " + why)).orElse(exit), onExit),
              background);
    }

    private void report(Exit exit, Consumer<Exit> onExit) {
      outputs.end(output, exit.code() == 0 && !exit.killed());
      // A run that was found may have ended before this peer has got that far.
      run.keepOutput(
          outputs, exit, startedAtMs, wasFound ? keepers.join() : keepers.getNow(Keepers.NONE));
      answer(() -> onExit.accept(run.timed(exit)));
    }
  }

  /**
   * Starts the command that {@link Run#admit} gave this ticket for, or the rank in the member whose
   * ticket it is. Null if there is none.
   */
  public @Nullable EnteredCommand enter(
      String ticket, @Nullable FarRank rank, EnteredCommand.Listener listener) {
    for (CommandRun run : runs) {
      EnteredCommand entered =
          rank == null
              ? run.entrance().enter(ticket, listener, background)
              : ticket.equals(run.memberTicket())
                  ? run.entrance()
                      .enterRank(
                          new ExecRequest(rank.command(), null, null, null),
                          new EnteredCommand.AsRank(null, rank.oneStream(), rank),
                          listener,
                          background)
                  : null;
      if (entered != null) {
        return entered;
      }
    }
    return null;
  }

  /** Says that the peer has had a signal to end, which its tasks may be about to get too. */
  public void expectEnd() {
    machineEnd.expect();
  }

  @Override
  public void renewLease(long forMicros) {
    lease.renew(TimeUnit.MICROSECONDS.toNanos(forMicros));
  }

  @Override
  public void checkAccounts(List<String> accounts, Consumer<List<String>> onRefused) {
    background.execute(
        () -> {
          List<String> refused = accounts.stream().filter(config.taskUsers()::refuses).toList();
          answer(() -> onRefused.accept(refused));
        });
  }

  public void useHealthCheck(Path program) {
    health = new Check(new HealthProgram(program, Check.TIME_LIMIT), log);
  }

  /**
   * Accounts have groups of their own, so where tasks may run as those, one cannot speak for all.
   */
  public void checkGpus(List<String> names, List<Path> deviceFiles) {
    if (!deviceFiles.isEmpty() && config.taskUsers().areAlike()) {
      gpus = new Check(new GpuProbe(this, names, deviceFiles), log);
    }
  }

  @Override
  public boolean fit() {
    return hasAnswered(health) && hasAnswered(gpus) && healthFault() == null;
  }

  private static boolean hasAnswered(@Nullable Check check) {
    return check == null || check.answered();
  }

  @Override
  public @Nullable String healthFault() {
    Check check = health;
    return check == null ? null : check.fault();
  }

  @Override
  public @Nullable String gpuFault() {
    Check check = gpus;
    return check == null ? null : check.fault();
  }

  public void useFileStore(FileSupply supply) {
    files = supply;
    filesKnown.complete(supply);
  }

  public void copyOutputTo(Keepers given) {
    given.all().forEach(keeper -> keeper.takeFrom(outputs.files()));
    keepers.complete(given);
  }

  public HeldOutput heldOutput() {
    return outputs.heldForOthers();
  }

  @Override
  public boolean reachesFileStore() {
    FileSupply supply = files;
    return supply != null && supply.reachable();
  }

  @Override
  public boolean outputAwaitsFileStore() {
    OutputKeeper store = keepers.getNow(Keepers.NONE).store();
    return store != null && store.anyWait();
  }

  public List<String> memberTickets() {
    return runs.stream().map(CommandRun::memberTicket).filter(Objects::nonNull).toList();
  }

  public void startFarRanksBy(FarRank.Starter starter) {
    farRanks = starter;
  }

  /** It must have spared what {@link #keepRuns} returned. */
  public synchronized void useImages(PeerImages supply) {
    for (FoundRun run : found) {
      KeptRun.Image image = run.image();
      if (image != null) {
        run.holdImage(
            supply.resume(
                new UnpackedImage(Path.of(image.root()), image.variables()), image.bytes()));
      }
    }
    found = List.of();
    images = supply;
    var _ =
        timer.scheduleWithFixedDelay(
            supply::review, REVIEW_PERIOD_SECONDS, REVIEW_PERIOD_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public boolean runsImages() {
    PeerImages supply = images;
    return supply != null && supply.hostSuits() && !lacksNamespaces;
  }

  @Override
  public boolean canSlow() {
    return cgroups.cpu() != null;
  }

  @Override
  public long lostMemoryMb() {
    Launcher ready = launcher;
    long lostMb = vacatedMb.get() + (ready == null ? 0 : ready.cellMaker().leftovers().totalMb());
    for (Stuck run : stuck()) {
      lostMb += run.memoryMb();
    }
    return Math.max(0, lostMb - spareMb);
  }

  @Override
  public List<Stuck> stuck() {
    return stuckRuns.all();
  }

  @Override
  public long memoryMb() {
    return memoryMb;
  }

  @Override
  public void readOutput(TaskName task, OutputQuery query, Consumer<@Nullable Output> onRead) {
    outputs.read(task, query, output -> answer(() -> onRead.accept(output)));
  }

  @Override
  public boolean outputAwaited() {
    Keepers known = keepers.getNow(Keepers.NONE);
    boolean toHand = drains && known.peers() != null && outputs.handOver(known.peers(), background);
    // Each must be asked, as it counts its patience from the first question.
    long owing = known.all().stream().filter(OutputKeeper::holdsExit).count();
    return toHand || owing > 0 || outputs.isAwaited();
  }

  @Override
  public void resultRecorded(String taskId, int attempt) {
    outputs.forget(taskId, attempt);
  }

  @Override
  public String placeOfOutput(Address listen) {
    try {
      if (place == null) {
        place = FirstAddress.in(config.folder().resolve("first-address"), listen);
      }
      return place;
    } catch (IOException e) {
      log.say("tasks' output may be out of reach once this peer's address changes: " + e);
      return listen.toString();
    }
  }

  private Exit execute(CommandRun run, boolean mayTryAgain) {
    Launcher used = null;
    try {
      used = launcher();
      return run.execute(used);
    } catch (IOException | RuntimeException | StackOverflowError e) {
      if (used != null && dropIfBroken(used) && mayTryAgain && !run.mayHaveRun()) {
        return execute(run, false);
      }
      // The message of a file system's exception is often only a path.
      String cause = e.getClass() == IOException.class ? e.getMessage() : e.toString();
      String fault =
          "this peer cannot run commands" + (config.isolate() ? " in isolation: " : ": ") + cause;
      return run.faulted(fault);
    }
  }

  private Launcher launcher() throws IOException {
    Launcher ready = launcher;
    return ready != null ? ready : createLauncher(null);
  }

  private synchronized Launcher createLauncher(CellMaker.@Nullable Inherited inherited)
      throws IOException {
    if (closed) {
      throw new IOException("it is stopping");
    }
    Launcher ready = launcher;
    if (ready == null) {
      var means =
          new CellMaker.Means(isolation.find(), priority, cgroups, lease, mayKeepRuns, inherited);
      lacksNamespaces = means.isolation() != Isolation.NAMESPACES;
      CellMaker cellMaker = new CellMaker(config, memoryMb, lastResortMb, means, hidden, log);
      ready =
          new Launcher(
              config.taskUsers(),
              cellMaker,
              new CellPool(cellMaker, config.slots(), background),
              new ScratchWatch(cellMaker.cellsFolder(), config.limits().scratchMb(), timer),
              new Sleepers(timer),
              machineEnd,
              stuckRuns,
              background);
      keepsRuns = cellMaker.vigil() != null;
      if (mayKeepRuns && lacksNamespaces) {
        log.sayRarely("not kept", NOT_KEPT + "they have no namespaces");
      }
      launcher = ready;
    }
    return ready;
  }

  /** Returns whether the next command gets another launcher. */
  private synchronized boolean dropIfBroken(Launcher used) {
    if (used.equals(launcher) && used.cellMaker().isBroken()) {
      log.say("the launcher's process, folder or cgroup is gone; it starts again");
      launcher = null;
      used.close();
    }
    return !used.equals(launcher);
  }

  private void review() {
    stuckRuns.review();
    Launcher ready = launcher;
    if (ready != null) {
      ready.cells().expire();
      ready.cellMaker().review();
      // A stray signal must not count against the commands of hours later.
      var _ = ready.cellMaker().zygote().toldToEndAtNanos();
    }
  }

  private void keepHidden() {
    Launcher ready = launcher;
    if (ready != null) {
      ready.cells().keepHidden(log);
    }
  }

  private void answer(Runnable callback) {
    try {
      loop.execute(callback);
    } catch (RejectedExecutionException _) {
      // The peer has stopped, so nobody waits.
    }
  }

  /** Kills the running commands, and waits a few seconds at most for their cells to be removed. */
  @Override
  public synchronized void close() {
    closed = true;
    Stream.of(health, gpus).filter(Objects::nonNull).forEach(Check::close);
    timer.shutdownNow();
    hidden.close();
    outputs.close();
    if (leavesRuns) {
      // The janitor does the rest, as after a crash.
      return;
    }
    runs.forEach(CommandRun::abandon);
    Launcher last = launcher;
    launcher = null;
    if (last != null) {
      last.close();
    }
    lease.close();
  }

  private static ThreadFactory threads(String name) {
    return Thread.ofPlatform().daemon().name(name + "-", 1).factory();
  }
}
