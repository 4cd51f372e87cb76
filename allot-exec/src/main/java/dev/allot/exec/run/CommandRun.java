package dev.allot.exec.run;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiException;
import dev.allot.api.ExecRequest;
import dev.allot.api.LongOutput;
import dev.allot.api.Output;
import dev.allot.api.Step;
import dev.allot.api.Task;
import dev.allot.api.TaskSignal;
import dev.allot.env.Crew;
import dev.allot.env.RunHandle;
import dev.allot.env.Runner;
import dev.allot.env.Sealer;
import dev.allot.exec.account.AccountRefused;
import dev.allot.exec.cell.Cell;
import dev.allot.exec.cell.CellPool;
import dev.allot.exec.cell.Command;
import dev.allot.exec.cell.ForkServer;
import dev.allot.exec.cell.Spawn;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.config.OutputKeeper;
import dev.allot.exec.entry.Entrance;
import dev.allot.exec.entry.FarRank;
import dev.allot.exec.host.CannotRun;
import dev.allot.exec.host.LeaseTimer;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.image.ImageFailure;
import dev.allot.exec.image.ImageLease;
import dev.allot.exec.image.PeerImages;
import dev.allot.exec.image.UnpackedImage;
import dev.allot.exec.isolation.Gpus;
import dev.allot.exec.isolation.Isolation;
import dev.allot.exec.keep.FoundRun;
import dev.allot.exec.keep.KeptRun;
import dev.allot.exec.limit.CellGroups;
import dev.allot.exec.limit.Cgroup;
import dev.allot.exec.limit.CpuShare;
import dev.allot.exec.limit.DiskUse;
import dev.allot.exec.limit.Leftovers;
import dev.allot.exec.limit.ScratchWatch;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.exec.output.OutputPipe;
import dev.allot.exec.output.OutputStore;
import dev.allot.exec.output.RunOutput;
import dev.allot.exec.staging.Staging;
import dev.allot.exec.step.FarRanks;
import dev.allot.exec.step.JobSteps;
import dev.allot.slurm.submit.JobShell;
import dev.allot.spec.ProcessSpec;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One attempt at a command: it finds a cell, runs there, and says truly how that ended. */
public final class CommandRun implements Runner.Run, CellPool.Waiter {
  private static final String NO_SPACE = "No space left on device";

  /** A copy of output that takes less is not worth suspending the task for. */
  private static final long QUICK_COPY_MS = 500;

  private final Runner.Launch launch;
  private final RunOutput output;
  private final Executor loop;
  private final KeptRun kept;
  private final @Nullable FoundRun found;
  private @Nullable FileSupply files;
  private final @Nullable PeerImages images;
  private final DesiredState desired;
  private final RightOfWay rightOfWay;
  private final RunTimes times;
  private final OwnClock clock;
  private final CompletableFuture<Void> vacated = new CompletableFuture<>();
  private final Entrance entrance;
  private final FarRanks farRanks;
  private final FarRank.@Nullable Starter starter;
  private volatile @Nullable Supervision supervision;
  private volatile @Nullable Staging staging;
  private volatile @Nullable JobSteps jobSteps;
  private volatile boolean evicted;
  private volatile boolean interrupted;

  private volatile @Nullable String uncollected;
  private volatile @Nullable String stopReason;
  private volatile Map<Output.Stream, LongOutput> longOutput = Map.of();

  /** What its files take of the memory once its processes have ended, if it may have to wait. */
  private volatile long filesMb;

  private final AtomicLong vacatedMb;

  /** Its part of that. Guarded by this. */
  private long countedMb;

  private boolean stoppedWhileStoring;
  private volatile boolean crowdedOut;
  private long leftoverBytes;
  private boolean refusedByCell;
  private @Nullable BooleanSupplier laterLook;
  private @Nullable ImageLease lease;
  private @Nullable UnpackedImage image;

  /**
   * @param vacatedMb sums the memory of files whose runs have given up their room
   */
  public CommandRun(
      Runner.Launch launch,
      LeaseTimer leaseTimer,
      OutputStore outputs,
      Executor loop,
      RightOfWay rightOfWay,
      AtomicLong vacatedMb,
      @Nullable FileSupply files,
      @Nullable PeerImages images,
      FarRank.@Nullable Starter starter,
      KeptRun kept,
      @Nullable FoundRun found) {
    farRanks = new FarRanks(launch.crew(), starter);
    this.kept = kept;
    this.starter = starter;
    this.vacatedMb = vacatedMb;
    this.found = found;
    times = new RunTimes(leaseTimer);
    entrance = new Entrance(launch.slots());
    kept.setVisited(entrance::inUse);
    desired = new DesiredState(launch.slots());
    this.rightOfWay = rightOfWay;
    this.images = images;
    this.files = files;
    this.launch = launch;
    clock = new OwnClock(leaseTimer.inTouch(), this::keptFromCpuMs);
    output = outputs.create(launch, clock);
    output.beforeGap(kept::mayHaveGap);
    this.loop = loop;
  }

  public RunOutput output() {
    return output;
  }

  /** Until this, {@link #execute} stops short of all that a user could see. */
  public void go(double speed) {
    times.ask();
    desired.go(speed);
    if (found != null) {
      times.resume(found.parts(), found.gauges());
      entrance.addCpu(found.gauges().enteredCpuMs() * 1000);
      freeze();
      if (found.saved().ended()) {
        vacate();
      }
    }
  }

  /** For a recovered run, which may be older than the peer's supply. It comes before that runs. */
  public void useFileStore(FileSupply supply) {
    files = supply;
  }

  @Override
  public RunHandle keep(byte[] claim) {
    kept.begin(claim);
    desired.wake();
    return kept;
  }

  @Override
  public Runner.Phase phase() {
    return desired.phase();
  }

  @Override
  public boolean signalled() {
    return desired.signalled();
  }

  @Override
  public void kill() {
    entrance.shut();
    desired.killProcesses();
  }

  @Override
  public void abandon() {
    entrance.shut();
    desired.kill();
  }

  @Override
  public void explainStop(String reason) {
    stopReason = reason;
  }

  @Override
  public void terminate() {
    desired.setTerminate(true);
    farRanks.signal(new TaskSignal("TERM", TaskSignal.ALL));
  }

  @Override
  public void signal(TaskSignal signal) {
    desired.signal(signal);
    farRanks.signal(signal);
  }

  @Override
  public String admit(ExecRequest request) {
    return entrance.admit(request);
  }

  /** Null unless it is a further member of a task on several machines. */
  public @Nullable String memberTicket() {
    return launch.idles() ? requireNonNull(launch.crew()).self().ticket() : null;
  }

  public Entrance entrance() {
    return entrance;
  }

  @Override
  public void freeze() {
    clock.setFrozen(true);
    times.setSuspended(true);
    desired.setFreeze(true);
  }

  @Override
  public void thaw() {
    clock.setFrozen(false);
    times.setSuspended(false);
    desired.setFreeze(false);
  }

  @Override
  public void setSpeed(double speed) {
    desired.setSpeed(speed);
    if (desired.owesAStepBack()) {
      rightOfWay.speedFell();
    }
  }

  DesiredState desired() {
    return desired;
  }

  @Override
  public void setMemoryCeilingMb(long ceilingMb) {
    desired.setCeiling(ceilingMb < launch.memoryMb() ? ceilingMb << 20 : LimitWatch.NO_CEILING);
  }

  @Override
  public void measure(Runnable onMeasured) {
    desired.measure(() -> loop.execute(onMeasured));
  }

  @Override
  public long memoryMb() {
    Supervision seen = supervision;
    return seen == null ? 0 : megabytes(seen.limits().heldBytes());
  }

  @Override
  public Task.@Nullable Use use() {
    Supervision seen = supervision;
    if (seen == null) {
      return null;
    }
    long heldMb = memoryMb();
    long peakMb = Math.max(heldMb, megabytes(seen.limits().peakBytes()));
    return new Task.Use(
        seen.cpu().usedMs(), heldMb, peakMb, launch.slots(), launch.memoryMb(), steps());
  }

  @Override
  public @Nullable List<Step> steps() {
    JobSteps all = jobSteps;
    KeptRun.Steps saved = found == null ? null : found.steps();
    return all != null
        ? all.steps()
        : saved == null || saved.ended().isEmpty() ? null : saved.ended();
  }

  @Override
  public boolean atCeiling() {
    Supervision seen = supervision;
    return seen != null && seen.limits().atCeiling();
  }

  @Override
  public long keptFromCpuMs() {
    Supervision seen = supervision;
    return seen == null ? earlier().keptFromCpuMs() : seen.cpu().keptFromCpuMs();
  }

  private KeptRun.Gauges earlier() {
    return found == null ? KeptRun.Gauges.NONE : found.gauges();
  }

  @Override
  public long unsureMs() {
    Supervision seen = supervision;
    return seen == null ? 0 : seen.cpu().unsureMs();
  }

  @Override
  public Runner.Rank rank() {
    return launch.rank();
  }

  @Override
  public void setInLine(boolean inLine) {
    times.setInLine(inLine);
  }

  @Override
  public Runner.Launching launching() {
    return times.launching();
  }

  /** Call it once nothing of the run is left. */
  public void executed() {
    desired.end(desired.terminateWanted(), desired.killWanted());
    times.endLaunch();
    setFilesMb(0);
  }

  @Override
  public long heldUpMicros() {
    return times.heldUpMicros();
  }

  @Override
  public long spanMicros() {
    return times.spanMicros();
  }

  @Override
  public long frozenInAbsenceMicros() {
    return times.frozenMicros();
  }

  @Override
  public long heldUpAgoMicros() {
    return times.heldUpAgoMicros();
  }

  @Override
  public long heldBackMs() {
    Supervision seen = supervision;
    return output.heldBackMs() + times.movingFilesMs() + (seen == null ? 0 : seen.waivedMs());
  }

  @Override
  public @Nullable String collected() {
    Staging staged = staging;
    KeptRun.Ending ending = found == null ? null : found.ending();
    return ending != null ? ending.collected() : staged != null ? staged.collected() : null;
  }

  /** It gives up its room if a copy takes long. */
  public void keepOutput(
      OutputStore outputs, Runner.Exit exit, long startedAtMs, OutputKeeper.Keepers keepers) {
    longOutput =
        outputs.offer(
            output,
            exit,
            startedAtMs,
            keepers,
            () ->
                CompletableFuture.delayedExecutor(
                        QUICK_COPY_MS, TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(this::vacate));
  }

  @Override
  public @Nullable LongOutput longOutput(Output.Stream stream) {
    return longOutput.get(stream);
  }

  @Override
  public @Nullable String uncollected() {
    return uncollected;
  }

  @Override
  public boolean evicted() {
    return evicted;
  }

  @Override
  public boolean interrupted() {
    return interrupted;
  }

  @Override
  public void whenVacated(Runnable onVacated) {
    var _ = vacated.thenRunAsync(onVacated, loop);
  }

  /** False if the command surely never began. */
  public boolean mayHaveRun() {
    Supervision seen = supervision;
    return found != null || (seen != null && seen.started() && !refusedByCell);
  }

  /** Whether it ran, and for less than this. Only the thread that executed it may ask. */
  public boolean endedWithin(long nanos) {
    Supervision seen = supervision;
    return seen != null && seen.started() && seen.lifeNanos() < nanos;
  }

  /** Blocks until no process of the run is left. Throws if the peer, not the task, is at fault. */
  public Runner.Exit execute(Launcher launcher) throws IOException {
    if (found != null && found.ending() != null) {
      return endedEarlier(found, found.ending());
    }
    try {
      lease = found == null ? null : found.takeImage();
      image = lease == null ? null : lease.await(() -> false);
      if (found == null && (!desired.awaitStart() || !fetchImage(launcher))) {
        return neverBegun();
      }
      String sealed = Sealer.problem(launch.process().env());
      if (sealed != null) {
        throw new CannotRun(sealed);
      }
      var tenant =
          new CellPool.Tenant(
              launch.laneId(),
              launch.lane(),
              launcher.users().of(launch),
              "".equals(launch.gpus()),
              Gpus.minorsOf(requireNonNullElse(launch.gpus(), "")),
              image == null ? null : image.root());
      Leftovers leftovers = launcher.cellMaker().leftovers();
      leftoverBytes = found != null ? 0 : leftovers.bear(launch.laneId(), launch.memoryMb() << 20);
      try {
        return executeFor(tenant, launcher);
      } finally {
        leftovers.release(launch.laneId(), leftoverBytes);
      }
    } catch (CannotRun e) {
      return new Runner.Exit(e.code(), "", "", e.getMessage(), 0, 0, null, true, false, 0, 0, 0);
    } catch (AccountRefused | FileSupply.Away | FileSupply.NotYet e) {
      evicted = true;
      return faulted(String.valueOf(e.getMessage()));
    } catch (InterruptedException _) {
      throw new InterruptedIOException();
    } catch (ImageFailure e) {
      throw new IOException(e);
    } finally {
      if (found != null && supervision == null) {
        found.destroy(launcher.cellMaker());
      }
      Staging staged = staging;
      if (staged != null) {
        staged.close();
      }
      if (lease != null) {
        lease.close();
        lease = null;
      }
    }
  }

  private Runner.Exit endedEarlier(FoundRun left, KeptRun.Ending end) throws IOException {
    kept.detach();
    try {
      left.stdout().restore(output.stdout());
      left.stderr().restore(output.stderr());
    } finally {
      left.closeStreams();
    }
    var _ = times.end(end.atNanos() - times.beganAtNanos());
    uncollected = end.uncollected();
    String out = output.stdout().tail();
    String err = output.stderr().tail();
    return new Runner.Exit(
        end.code(),
        out,
        err,
        end.reason(),
        end.cpuMs(),
        end.peakMemoryMb(),
        null,
        true,
        false,
        0,
        0,
        0);
  }

  /** Returns false if it was told to stop meanwhile. */
  private boolean fetchImage(Launcher launcher)
      throws IOException, CannotRun, InterruptedException {
    if (launch.process().image() == null) {
      return true;
    }
    if (images == null || launcher.cellMaker().isolation() != Isolation.NAMESPACES) {
      throw new IOException("it cannot run images");
    }
    // A task that is only prepared may yet go elsewhere, and is not worth a pull.
    desired.awaitGo(() -> {});
    if (stopWanted()) {
      return false;
    }
    lease = images.take(launch, files);
    try {
      image = lease.await(this::lookAtFiles);
      return image != null;
    } catch (ImageFailure e) {
      throw new CannotRun("its image cannot be used: " + e.getMessage());
    } finally {
      times.fetched();
    }
  }

  /** The same. */
  private boolean fetchFiles(Cell cell, UnixAccount owner)
      throws IOException, CannotRun, InterruptedException {
    if (launch.process().files() == null) {
      return true;
    }
    if (files == null) {
      throw new FileSupply.Away("this peer has no --file-store");
    }
    var staged = new Staging(files, launch, this::lookAtFiles);
    staging = staged;
    if (found != null) {
      staged.setPlaced(found.parts().inputBytes());
      return true;
    }
    try {
      boolean fetched = staged.placeIn(cell.files(), owner);
      if (launch.process().needsFileStore()) {
        times.fetched();
      }
      return fetched;
    } catch (ApiException e) {
      throw new CannotRun("its files could not be fetched: " + e.getMessage());
    }
  }

  /** The same. Their fetching is outside the time limit too. */
  private boolean awaitMembers() throws InterruptedException {
    Crew crew = launch.crew();
    boolean fetches = launch.process().image() != null || launch.process().needsFileStore();
    if (crew == null || starter == null || launch.idles() || !fetches) {
      return true;
    }
    try {
      return MemberWait.await(crew, starter, clock, this::stopWanted);
    } finally {
      times.fetched();
    }
  }

  /** The end of a run that was stopped before its command began. */
  private Runner.Exit neverBegun() throws FileSupply.NotYet {
    if (crowdedOut || desired.breach() != null) {
      throw new FileSupply.NotYet(
          "its peer's disk filled up "
              + (staging == null ? "before it began" : "while its inputs were fetched"));
    }
    int code = desired.killWanted() ? Spawn.KILLED : 128 + Linux.SIGTERM;
    return new Runner.Exit(code, "", "", null, 0, 0, null, true, true, 0, 0, 0);
  }

  /** Answers whether to stop moving them. */
  private boolean lookAtFiles() {
    times.lookAtFiles(files != null && files.keepsWaiting());
    return stopWanted();
  }

  private boolean stopWanted() {
    return desired.killWanted() || desired.terminateWanted();
  }

  /** Null unless it has files that were not stored. */
  private @Nullable CannotRun storeFiles(Cell cell) throws InterruptedException {
    Staging staged = staging;
    if (staged == null || !staged.collects() || !mayHaveRun()) {
      return null;
    }
    times.beginStoring();
    String failure =
        staged.collectFrom(
            cell.files(),
            () -> {
              kept.awaitsStore();
              vacate();
            });
    times.endStoring();
    uncollected = staged.expectsFiles() || !stopWanted() ? failure : null;
    stoppedWhileStoring = failure != null && stopWanted() && desired.breach() == null;
    return failure == null ? null : new CannotRun(failure);
  }

  private Runner.Exit executeFor(CellPool.Tenant tenant, Launcher launcher)
      throws IOException, CannotRun, InterruptedException {
    long processLimit = launcher.cellMaker().processLimit(launch.slots());
    long memoryBytes = (launch.memoryMb() << 20) - leftoverBytes;
    var cellLimits = new CellGroups.Limits(memoryBytes, processLimit);
    ForkServer.Kind kind = kindOfServer(cellLimits);
    Cell cell =
        found != null
            ? launcher.cells().takeOver(found.cell(), tenant)
            : launcher.cells().take(tenant, cellLimits, kind, this);
    ScratchWatch.User scratch = new Scratch(cell);
    boolean reusable = false;
    var note = new KillNote(launch);
    long beganAtMs = System.currentTimeMillis();
    try {
      launcher.scratch().add(scratch);
      launcher.stuckRuns().begin(cell, launch);
      if (kind != null && found == null) {
        cell.admitServer(kind);
      }
      boolean filtersGpus =
          found != null
              ? found.parts().cell().filtersGpus()
              : launcher.cellMaker().keepToGpus(cell, tenant.gpus());
      Map<String, String> ofCell =
          filtersGpus
              ? Gpus.variablesBehindFilter(requireNonNull(launch.gpus()))
              : cell.server() == null ? Map.of() : ForkServer.VARIABLES;
      Map<String, String> ofSteps = JobSteps.variablesFor(launch, cell.files());
      Map<String, String> own = new HashMap<>(ofCell);
      own.putAll(ofSteps);
      Command command = new Command(launch, tenant.user(), cell.files(), own, image);
      if (found == null) {
        String script = launch.process().script();
        cell.files()
            .prepare(tenant.user().account(), script == null ? null : JobShell.withRelays(script));
        command.addOwnProgram();
      }
      if (!fetchFiles(cell, tenant.user().account()) || !awaitMembers()) {
        return neverBegun();
      }
      Spawn spawn =
          found != null
              ? cell.resume(command, tenant.user(), found.parts().spawn(), found.replies())
              : cell.prepare(
                  command, tenant.user(), launcher.cellMaker().priority(), desired.held());
      // A hung disk may have held up the steps above until the task was given to another peer.
      if (found == null && !desired.awaitStart()) {
        return neverBegun();
      }
      CpuShare share = new CpuShare(scratch.slots(), launcher.cellMaker().coresPerSlot());
      var limits =
          new LimitWatch(
              cell,
              desired,
              launcher.sleepers(),
              launch.askedMemoryMb(),
              processLimit,
              launcher.cellMaker().marginBytes(),
              launch.policy().survivesOom());
      cell.groups().setKillsAll(!launch.policy().survivesOom());
      Supervision begun =
          new Supervision(
              cell,
              spawn,
              desired,
              times,
              share,
              limits,
              new LeftoverGrace(launch),
              note,
              kept,
              found);
      supervision = begun;
      long beganAtNanos = System.nanoTime();
      entrance.open(new Entrance.Place(launcher.cellMaker(), cell, tenant, command));
      JobSteps steps =
          ofSteps.isEmpty()
              ? null
              : new JobSteps(
                  cell,
                  entrance,
                  farRanks,
                  command.variables(),
                  spawn::setRelays,
                  kept,
                  clock.unslowed(),
                  launcher.background());
      jobSteps = steps;
      try (steps) {
        if (steps != null && found != null) {
          steps.resume(requireNonNull(found.steps()), found.ofSteps());
        } else if (steps != null) {
          steps.open(tenant.user().account());
        }
        desired.begin();
        begun.run(
            launch.process().stdinBytes(),
            output,
            launcher.background(),
            new Supervised(launcher, begun, spawn));
      } finally {
        entrance.close();
      }

      // It may stop this task for its scratch space, so it comes first.
      boolean diskFull = begun.code() != 0 && launcher.scratch().isFull();
      // A limit too small even for the launch is the task's own.
      String breach = breach(cell.groups(), processLimit);
      String shortage = breach == null ? shortage(cell.groups()) : null;
      String why = breach != null ? breach : shortage != null ? shortage : stopReason;
      if (why != null
          && (breach != null || shortage != null || begun.terminated() || desired.killWanted())) {
        note.write(why);
      }
      if (spawn.peerFault() != null && breach == null && shortage == null) {
        refusedByCell = true;
        throw new IOException(spawn.peerFault());
      }
      CannotRun refusal = spawn.refusal();
      if (refusal != null && refusal.overtaken()) {
        // Its shard may have forgotten later attempts, and will then give it the next number.
        refusedByCell = true;
        evicted = true;
        return faulted(String.valueOf(refusal.getMessage()));
      }
      // One that was being stopped anyway has that for its end.
      if (shortage != null && !begun.terminated()) {
        evicted = true;
        return faulted(Spawn.KILLED, shortage);
      }
      if (breach == null
          && !begun.terminated()
          && failedForOthersFiles(
              begun.code(), spawn, launcher.scratch(), scratch, tenant.user(), diskFull)) {
        return faulted(begun.code(), "it found no space, as others had filled its peer's disk");
      }
      interrupted = breach == null && endedWithMachine(launcher, begun, beganAtNanos);
      CannotRun unstored = interrupted ? null : storeFiles(cell);
      Runner.Exit exit = exit(spawn, tenant.user(), breach, diskFull, begun, unstored);
      saveEnding(begun, exit);
      if (mayHaveRun()) {
        // Before its files are cleared, which the next process would otherwise collect.
        kept.bar();
      }
      reusable =
          !interrupted
              && !entrance.wasUsed()
              && found == null
              && begun.leftCellReady()
              && breach == null
              && shortage == null
              && unstored == null
              && clear(cell);
      return exit;
    } finally {
      if (mayHaveRun()) {
        kept.bar();
      }
      note.close();
      launcher.scratch().remove(scratch);
      if (reusable) {
        launcher.stuckRuns().end(cell, launch, 0);
        launcher.cells().giveBack(cell, tenant);
      } else {
        Cgroup sharing = cell.groups().spareIfSharing();
        launcher.cells().destroy(cell);
        Supervision seen = supervision;
        launcher
            .stuckRuns()
            .end(cell, launch, seen == null ? 0 : megabytes(seen.limits().peakBytes()));
        if (sharing != null) {
          launcher
              .cellMaker()
              .leftovers()
              .adopt(launch.laneId(), tenant.user().account().uid(), beganAtMs, sharing);
        }
        launcher.cellMaker().leftovers().limitAllTasks();
      }
    }
  }

  private void saveGauges(Supervision seen) {

    kept.saveGauges(
        new KeptRun.Gauges(
            keptFromCpuMs(),
            unsureMs(),
            seen.limits().peakBytes(),
            heldBackMs(),
            heldUpMicros(),
            entrance.cpuMs()));
  }

  /** Comes before its cell is cleared. An end that may be its machine's is not worth keeping. */
  private void saveEnding(Supervision seen, Runner.Exit exit) {
    if (kept.begun() && !interrupted && laterLook == null && !exit.killed()) {
      saveGauges(seen);
      long atNanos = System.nanoTime() - TimeUnit.MICROSECONDS.toNanos(times.endedAgoMicros());
      kept.saveEnding(
          new KeptRun.Ending(
              exit.code(),
              exit.reason(),
              exit.cpuMs(),
              exit.peakMemoryMb(),
              collected(),
              uncollected,
              atNanos));
    }
  }

  private void hold(
      Launcher launcher, Supervision seen, Spawn spawn, OutputPipe stdout, OutputPipe stderr) {
    JobSteps steps = jobSteps;
    Staging staged = staging;
    var parts =
        new KeptRun.Parts(
            launcher.cellMaker().groups().words(),
            seen.cell().saved(),
            spawn.saved(),
            image == null
                ? null
                : new KeptRun.Image(
                    image.root().toString(), image.variables(), requireNonNull(lease).bytes()),
            seen.cpu().earlierCpuMicros(),
            times.goAtNanos(),
            times.beganAtNanos(),
            staged == null ? 0 : staged.inputBytes());
    kept.hold(
        launcher.cellMaker(),
        seen.cell(),
        parts,
        () ->
            Stream.of(
                    stdout.keep(),
                    stderr.keep(),
                    steps == null ? List.<Descriptor>of() : steps.toHold())
                .flatMap(List::stream)
                .toList());
  }

  private boolean endedWithMachine(Launcher launcher, Supervision seen, long beganAtNanos)
      throws InterruptedException {
    int code = seen.code();
    // A kill that came too late to end it says nothing of why it ended.
    if (seen.terminated() || (desired.killWanted() && code == Spawn.KILLED)) {
      return false;
    }
    if (seen.killedInAbsence()) {
      return true;
    }
    // Only with no isolation can a task kill its cell's first process itself.
    if (seen.lostCell() && launcher.cellMaker().isolation() != Isolation.NONE) {
      return true;
    }
    BooleanSupplier struck =
        () -> launcher.machineEnd().struck(launcher.cellMaker().zygote(), code, beganAtNanos);
    if (MachineEnd.hintsAtSignal(code)) {
      laterLook = struck;
    } else {
      launcher.machineEnd().awaitWitness(seen.lifeNanos());
    }
    return struck.getAsBoolean();
  }

  /**
   * Goes on once it is known whether its end was its own. Meanwhile it holds no slot, cell or
   * thread, or a job of commands that kill themselves would idle the pool for free.
   */
  public void whenJudged(Executor background, Runnable next) {
    BooleanSupplier struck = laterLook;
    if (struck == null || interrupted) {
      next.run();
      return;
    }
    vacate();
    CompletableFuture.delayedExecutor(MachineEnd.WARY_MS, TimeUnit.MILLISECONDS, background)
        .execute(
            () -> {
              interrupted = struck.getAsBoolean();
              next.run();
            });
  }

  /** Gives up its room, though its report is still to come. */
  public synchronized void vacate() {
    if (!vacated.isDone()) {
      times.vacate();
      countFiles(filesMb);
      vacated.complete(null);
    }
  }

  private synchronized void setFilesMb(long next) {
    filesMb = next;
    countFiles(vacated.isDone() ? next : 0);
  }

  private synchronized void countFiles(long nextMb) {
    vacatedMb.addAndGet(nextMb - countedMb);
    countedMb = nextMb;
  }

  /** Null if the task needs something that only its own launch can give, or must give it back. */
  private ForkServer.@Nullable Kind kindOfServer(CellGroups.Limits limits) {
    ProcessSpec process = launch.process();
    Map<String, String> env = requireNonNullElse(process.env(), Map.of());
    if (process.forkServer() == null
        || process.command() == null
        || process.script() != null
        || process.image() != null
        || process.stdout() != null
        || process.stderr() != null
        || !launch.deviceVariables().values().stream().allMatch(String::isEmpty)) {
      return null;
    }
    String program = process.command().getFirst();
    return new ForkServer.Kind(
        process.forkServer(), program, env, process.cwd(), launch.slots(), limits);
  }

  private boolean failedForOthersFiles(
      int code,
      Spawn spawn,
      ScratchWatch watch,
      ScratchWatch.User scratch,
      TaskUser user,
      boolean diskFull)
      throws IOException {
    if (code == 0 || crowdedOut) {
      return code != 0;
    }
    CannotRun refusal = spawn.refusal();
    String said =
        refusal != null
            ? String.valueOf(refusal.getMessage())
            : output.stderr().tail() + output.stdout().tail();
    return said.contains(NO_SPACE)
        && watch.othersFilledIt(scratch, user.account().uid(), diskFull)
        && !desired.killWanted();
  }

  /** The limit that the run went over, whatever its main process made of that. */
  private @Nullable String breach(CellGroups groups, long processLimit) throws IOException {
    if (groups.reachedOwnMemoryLimit()) {
      return outOfMemory();
    }
    return groups.reachedOwnProcessLimit() ? overProcesses(processLimit) : desired.breach();
  }

  /** What all tasks together ran out of, if that struck this one. */
  private @Nullable String shortage(CellGroups groups) throws IOException {
    if (groups.ranOutOfMemory()) {
      return "killed because its peer ran out of memory, though it was within its limit of %d MiB"
          .formatted(launch.memoryMb());
    }
    return groups.ranOutOfProcesses()
        ? "killed because its peer ran out of processes, though it was within its own limit"
        : null;
  }

  private String outOfMemory() {
    String limit = launch.memoryMb() + " MiB";
    return "killed for lack of memory; its limit is "
        + limit
        + (leftoverBytes == 0
            ? ""
            : ", and files that its lane's earlier tasks left in this peer's memory, as in a tmpfs, take %d of those"
                .formatted(megabytes(leftoverBytes)));
  }

  public static String overProcesses(long limit) {
    return "over its limit of " + limit + " processes and threads";
  }

  /** A task can make this fail, which must not count against the peer. */
  private static boolean clear(Cell emptied) {
    try {
      emptied.files().clear();
      return emptied.groups().isClean();
    } catch (IOException _) {
      return false;
    }
  }

  private Runner.Exit exit(
      Spawn spawn,
      TaskUser user,
      @Nullable String breach,
      boolean diskFull,
      Supervision seen,
      @Nullable CannotRun unstored) {
    boolean told = desired.killWanted() || seen.terminated();
    CannotRun refusal = spawn.refusal();
    JobSteps steps = jobSteps;
    String unwritten = steps == null ? null : steps.outputFailure();
    unwritten = unwritten == null ? spawn.outputFailure(output) : unwritten;
    int code = seen.code();
    String reason = null;
    if (breach != null) {
      code = Spawn.KILLED;
      reason = breach;
    } else if (refusal != null) {
      code = refusal.code();
      reason = refusal.getMessage();
    } else if (unwritten != null) {
      code = code == 0 ? CannotRun.CODE : code;
      reason = unwritten;
    } else if (!told && spawn.mainEnded() && !seen.lostCell() && seen.outputUnwritten()) {
      reason = "its output had not reached its file two minutes after its end";
    } else if (unstored != null && code == 0) {
      code = unstored.code();
      reason = unstored.getMessage();
    } else if (!told && seen.overdueLeftovers() != null) {
      reason = seen.overdueLeftovers();
    } else if (!desired.killWanted() && (!spawn.mainEnded() || seen.cutShort())) {
      reason = "its cell's first process was killed";
    } else if (!told && diskFull) {
      // Nothing tells whether it would have failed anyway, so it must not run again unasked.
      reason = "its peer's disk was full, which may be the cause";
    } else if (!told && spawn.signal() != 0) {
      reason = "killed by signal " + spawn.signal();
    } else if (!told && code != 0) {
      String errors = output.stderr().tail();
      String fenced = seen.cell().blame(errors);
      reason = fenced != null ? fenced : user.blame(errors);
    }
    Staging staged = staging;
    String ofFiles = code == 0 && staged != null ? staged.remarks() : uncollected;
    if (ofFiles != null && !ofFiles.equals(reason)) {
      reason = (reason == null ? "" : reason + "; ") + ofFiles;
    }
    return new Runner.Exit(
        code,
        output.stdout().tail(),
        output.stderr().tail(),
        reason,
        spawn.cpuMs() + entrance.cpuMs(),
        megabytes(Math.max(seen.limits().peakBytes(), spawn.largestProcessBytes())),
        null,
        true,
        seen.terminated()
            || (breach == null
                && (stoppedWhileStoring || (told && (code == Spawn.KILLED || seen.cutShort())))),
        0,
        0,
        0);
  }

  /** The end of a run that the peer failed, with what it had printed. */
  public Runner.Exit faulted(String fault) {
    return faulted(CannotRun.CODE, fault);
  }

  private Runner.Exit faulted(int code, String fault) {
    String out = output.stdout().tail();
    String err = output.stderr().tail();
    return new Runner.Exit(code, out, err, null, 0, 0, fault, mayHaveRun(), false, 0, 0, 0);
  }

  /** Adds the times, as they are at this moment. */
  public Runner.Exit timed(Runner.Exit exit) {
    return new Runner.Exit(
        exit.code(),
        exit.output(),
        exit.errors(),
        exit.reason(),
        exit.cpuMs(),
        exit.peakMemoryMb(),
        exit.peerFault(),
        exit.mayHaveRun(),
        exit.killed(),
        keptFromCpuMs(),
        heldUpMicros(),
        times.endedAgoMicros());
  }

  private static long megabytes(long bytes) {
    return Math.ceilDiv(bytes, 1 << 20);
  }

  private final class Supervised implements Supervision.Owner {
    private final Launcher launcher;
    private final Supervision seen;
    private final Spawn spawn;

    Supervised(Launcher launcher, Supervision seen, Spawn spawn) {
      this.launcher = launcher;
      this.seen = seen;
      this.spawn = spawn;
    }

    @Override
    public void saveGauges() {
      CommandRun.this.saveGauges(seen);
    }

    @Override
    public void hold(OutputPipe stdout, OutputPipe stderr) {
      CommandRun.this.hold(launcher, seen, spawn, stdout, stderr);
    }

    @Override
    public boolean hasEnteredCommands() {
      return entrance.inUse();
    }

    @Override
    public void ended(boolean terminated, boolean killed) throws IOException {
      // A launch that its cell refused may be tried anew.
      if (spawn.peerFault() == null && seen.started()) {
        desired.end(terminated, killed);
        clock.end();
      }
      if (staging != null || spawn.hasSpilled()) {
        setFilesMb(seen.cell().processes().sample().memoryBytes() >> 20);
      }
    }

    @Override
    public void vacate() {
      // An entered command may still have a device.
      entrance.close();
      CommandRun.this.vacate();
    }
  }

  private final class Scratch implements ScratchWatch.User {
    private final Cell cell;

    Scratch(Cell cell) {
      this.cell = cell;
    }

    @Override
    public int slots() {
      return launch.slots();
    }

    @Override
    public ScratchWatch.Footprint scratch() {
      return DiskUse.of(cell.files(), cell.processes().list());
    }

    @Override
    public long inputBytes() {
      Staging staged = staging;
      return staged == null ? 0 : staged.inputBytes();
    }

    @Override
    public void exceeded(String reason) {
      desired.fail(reason);
    }

    @Override
    public void crowdedOut() {
      crowdedOut = true;
      desired.kill();
    }
  }
}
