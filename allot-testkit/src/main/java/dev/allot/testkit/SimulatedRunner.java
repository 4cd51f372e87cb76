package dev.allot.testkit;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.LongOutput;
import dev.allot.api.Output.Stream;
import dev.allot.api.OutputQuery;
import dev.allot.api.Sender;
import dev.allot.env.Address;
import dev.allot.env.Loop;
import dev.allot.env.RecoveredRun;
import dev.allot.env.RunHandle;
import dev.allot.env.Runner;
import dev.allot.env.TaskName;
import dev.allot.spec.FileSpec;
import dev.allot.task.Outcome;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Pretends to run commands. {@code sleep SECONDS} takes that long, as does {@code stubborn
 * SECONDS}, which ignores SIGTERM, and {@code obliging SECONDS}, which exits with 0 at it. {@code
 * stepping SECONDS} is in a step, and cannot be kept, half of that time. {@code compute SECONDS}
 * takes longer if it is slowed, and prints the microsecond at which it began, {@code ranks SECONDS}
 * does so too, with a thread in lock step for each slot, {@code signalled} dies at once and is in
 * doubt for a second, {@code false} exits with 1, and anything else succeeds at once. What is kept
 * of an attempt that has no result is always empty.
 */
final class SimulatedRunner implements Runner {
  private static final long SPAWN_MICROS = 3000;

  /** The part of a spawn that cannot be prepared. */
  private static final long EXEC_MICROS = 1000;

  private static final long STEP_MICROS = 70_000;
  private static final long DOUBT_MICROS = 1_000_000;
  private static final long STORE_RETRY_MICROS = 250_000;
  private static final int TERMINATED_EXIT_CODE = 143;
  private static final int KILLED_EXIT_CODE = 137;

  /** What a command that fails says of its standard error. */
  private static final LongOutput COMPLAINT =
      new LongOutput(5_000, "0".repeat(64), LongOutput.Place.PEER);

  private final Loop loop;
  private final Commands commands;
  private final SimulatedLauncher launcher;
  private final Set<Command> live = new LinkedHashSet<>();
  private long leaseEndMicros = Long.MAX_VALUE;

  private final Set<Handle> handles = new LinkedHashSet<>();
  private boolean recovered;
  private long patienceMs;
  private long vigilEndMicros;

  /** {@code last} is that of the machine's last process, unless the power has failed since. */
  SimulatedRunner(Loop loop, Commands commands, @Nullable SimulatedRunner last) {
    if (last != null && commands.keepsRuns && loop.nowMicros() <= last.vigilEndMicros) {
      patienceMs = last.patienceMs;
      last.handles.forEach(left -> handles.add(new Handle(left)));
    }
    this.loop = loop;
    this.commands = commands;
    launcher = new SimulatedLauncher(loop, commands);
    commands.prepared = 0;
  }

  @Override
  public Run start(Launch launch, Consumer<Exit> onExit) {
    return spawn(launch, 0, launch.speed(), onExit);
  }

  private Run spawn(Launch launch, long preparedMicros, double speed, Consumer<Exit> onExit) {
    Command run = command(launch, onExit);
    run.launch = launch;
    live.add(run);
    run.advance(preparedMicros);
    run.launching = commands.launchWorkMicros > 0;
    if (run.launching) {
      run.turn =
          launcher.add(
              launch,
              () ->
                  run.change(
                      () -> {
                        run.launching = false;
                        run.beganAtMicros = loop.nowMicros() + SPAWN_MICROS - preparedMicros;
                        commands.onSpawn.accept(launch, SPAWN_MICROS - preparedMicros);
                      }));
    } else {
      commands.onSpawn.accept(launch, SPAWN_MICROS - preparedMicros);
    }
    run.setSpeed(speed);
    return run;
  }

  @Override
  public Prepared prepare(Launch launch) {
    long sinceMicros = loop.nowMicros();
    commands.prepared++;
    return new Prepared() {
      private boolean used;

      @Override
      public Run go(Launch now, Consumer<Exit> onExit) {
        discard();
        long preparedMicros = Math.min(loop.nowMicros() - sinceMicros, SPAWN_MICROS - EXEC_MICROS);
        return spawn(launch, preparedMicros, now.speed(), onExit);
      }

      @Override
      public void discard() {
        checkState(!used, "a prepared command is used twice");
        used = true;
        commands.prepared--;
      }
    };
  }

  private Command command(Launch launch, Consumer<Exit> listener) {
    Consumer<Exit> onExit = keepingOutput(launch, listener);
    if (commands.launchesFail) {
      Exit fault = Exit.ofPeerFault("this peer cannot run commands", false);
      return new Command(0, 0, () -> 0, false, _ -> onExit.accept(fault));
    }
    Sender sender = launch.sender();
    String account =
        sender == null || sender.account() == null ? launch.account() : sender.account();
    boolean refused = account != null && commands.refusedAccounts.contains(account);
    FileSpec files = launch.process().files();
    String lack =
        refused
            ? "no such account"
            : files == null || files.inputs().isEmpty() ? null : commands.inputsLacking;
    if (launch.process().needsFileStore()
        && (commands.storeAway || commands.storeFailsNextLaunch)) {
      commands.storeFailsNextLaunch = false;
      commands.storeAway = true;
      lack = Outcome.STORE_AWAY;
    }
    if (lack != null || commands.evicting) {
      Exit fault =
          Exit.ofPeerFault(requireNonNullElse(lack, "its peer ran out of memory"), lack == null);
      Command evicted = new Command(0, 0, () -> 0, false, _ -> onExit.accept(fault));
      evicted.evicted = true;
      return evicted;
    }
    LongSupplier useMb = () -> commands.useMb.applyAsLong(launch);
    long limitMb = launch.memoryMb();
    if (useMb.getAsLong() > limitMb) {
      String reason = "over its memory limit of " + limitMb + " MiB";
      Exit killed =
          new Exit(KILLED_EXIT_CODE, "", "", reason, 0, limitMb, null, true, false, 0, 0, 0);
      return new Command(0, 0, () -> limitMb, false, _ -> onExit.accept(killed));
    }
    List<String> command = requireNonNull(launch.process().command());
    String program = commands.failing ? "false" : command.getFirst();
    boolean computes = program.equals("compute") || program.equals("ranks");
    boolean stubborn = program.equals("stubborn");
    boolean obliging = program.equals("obliging");
    long micros =
        computes || stubborn || obliging || program.equals("sleep") || program.equals("stepping")
            ? (long) (Double.parseDouble(command.get(1)) * 1e6)
            : 0;
    Command run = new Command(micros, program.equals("false") ? 1 : 0, useMb, computes, onExit);
    run.advance(-commands.launchDelayMicros);
    run.ignoresTerm = stubborn;
    if (program.equals("stepping")) {
      run.stepLater();
    }
    run.otherRanks = program.equals("ranks") ? launch.slots() - 1 : 0;
    run.diesOfSignal = program.equals("signalled");
    run.collects = files != null && !files.globs().isEmpty();
    run.codeAtTerm = obliging ? 0 : TERMINATED_EXIT_CODE;
    return run;
  }

  @Override
  public void rehearse(LongConsumer onLaunched) {
    long micros = SPAWN_MICROS + commands.launchDelayMicros + commands.launchWorkMicros;
    loop.afterMicros(micros, () -> onLaunched.accept(micros));
  }

  @Override
  public void renewLease(long forMicros) {
    boolean lapsed = loop.nowMicros() >= leaseEndMicros;
    if (lapsed && forMicros == 0) {
      return;
    }
    List<Command> held = lapsed ? List.copyOf(live) : List.of();
    held.forEach(command -> command.change(() -> {}));
    leaseEndMicros = loop.nowMicros() + forMicros;
    held.forEach(command -> command.change(() -> {}));
  }

  @Override
  public boolean keepsRuns() {
    return commands.keepsRuns;
  }

  @Override
  public void keepRunsFor(long ms) {
    patienceMs = ms;
  }

  @Override
  public List<RecoveredRun> recover() {
    List<RecoveredRun> found = recovered ? List.of() : List.copyOf(handles);
    recovered = true;
    return found;
  }

  List<RunHandle> keptEnds() {
    return handles.stream()
        .filter(handle -> handle.run.ended)
        .<RunHandle>map(handle -> handle)
        .toList();
  }

  /** Does what the janitor does when the process ends. */
  void freezeForGood() {
    vigilEndMicros = loop.nowMicros() + patienceMs * 1000;
    handles.removeIf(handle -> handle.outcome == null && !handle.isRecoverable());
    for (Handle handle : handles) {
      if (handle.own) {
        handle.run.advanceToNow();
      }
      if (handle.frozenAtMicros < 0) {
        handle.frozenAtMicros = Math.clamp(leaseEndMicros, handle.savedAtMicros, loop.nowMicros());
      }
    }
  }

  private final class Handle implements RunHandle, RecoveredRun {
    private final byte[] claim;
    private Command run;
    private boolean own;
    private byte @Nullable [] progress;
    private byte @Nullable [] outcome;
    private long savedAtMicros;
    private long frozenAtMicros = -1;

    Handle(Command run, byte[] claim) {
      this.run = run;
      this.claim = claim;
      own = true;
    }

    Handle(Handle left) {
      run = left.run;
      claim = left.claim;
      progress = left.progress;
      outcome = left.outcome;
      savedAtMicros = left.savedAtMicros;
      frozenAtMicros = left.frozenAtMicros;
    }

    @Override
    public void save(byte @Nullable [] next) {
      progress = next;
      savedAtMicros = loop.nowMicros();
      frozenAtMicros = -1;
    }

    @Override
    public void saveOutcome(byte[] last) {
      outcome = last;
    }

    @Override
    public boolean holds() {
      return isRecoverable() && (!run.storing || commands.storeHangs);
    }

    boolean isRecoverable() {
      return progress != null && !run.ended && !run.inStep;
    }

    @Override
    public boolean visited() {
      return false;
    }

    @Override
    public void seal(boolean wanted) {
      run.sealed = wanted;
    }

    @Override
    public void release() {
      handles.remove(this);
    }

    @Override
    public Saved saved() {
      return new Saved(
          claim,
          outcome,
          requireNonNullElse(progress, new byte[0]),
          run.storing,
          frozenAtMicros - savedAtMicros,
          loop.nowMicros() - frozenAtMicros);
    }

    @Override
    public RunHandle handle() {
      return this;
    }

    @Override
    public Run resume(Launch launch, Consumer<Exit> onExit) {
      Command left = run;
      run = command(launch, onExit, left);
      own = true;
      live.add(run);
      run.freeze();
      return run;
    }

    @Override
    public void discard() {
      release();
    }
  }

  /** Goes on with a command of an earlier process. */
  private Command command(Launch launch, Consumer<Exit> onExit, Command left) {
    Command run =
        new Command(0, left.code, left.useMb, left.computes, keepingOutput(launch, onExit));
    run.launch = launch;
    run.beganAtMicros = left.beganAtMicros;
    run.remainingMicros = left.remainingMicros;
    run.keptFromCpuMicros = left.keptFromCpuMicros;
    run.unsureMicros = left.unsureMicros;
    run.sinceMicros = left.sinceMicros;
    run.speed = launch.speed();
    run.frozen = true;
    run.ignoresTerm = left.ignoresTerm;
    run.otherRanks = left.otherRanks;
    run.codeAtTerm = left.codeAtTerm;
    run.collects = left.collects;
    run.storing = left.storing;
    return run;
  }

  private Consumer<Exit> keepingOutput(Launch launch, Consumer<Exit> listener) {
    return exit -> {
      commands.keptOutput.add(launch.taskId() + "#" + launch.attempt());
      listener.accept(exit);
    };
  }

  /** The commands that could act at this moment, also if their peer is stopped. */
  List<Launch> acting() {
    return live.stream().filter(Command::acts).map(run -> requireNonNull(run.launch)).toList();
  }

  @Override
  public void checkAccounts(List<String> accounts, Consumer<List<String>> onRefused) {
    List<String> refused = accounts.stream().filter(commands.refusedAccounts::contains).toList();
    loop.afterMicros(0, () -> onRefused.accept(refused));
  }

  @Override
  public @Nullable String healthFault() {
    return commands.healthFault;
  }

  @Override
  public @Nullable String gpuFault() {
    return commands.gpuFault;
  }

  @Override
  public boolean reachesFileStore() {
    return !commands.storeAway;
  }

  @Override
  public boolean outputAwaitsFileStore() {
    return commands.owesOutput;
  }

  @Override
  public List<Stuck> stuck() {
    return commands.stuck;
  }

  @Override
  public boolean canSlow() {
    return commands.slowable;
  }

  @Override
  public long memoryOfSleepMb(Launch launch) {
    return commands.useMb.applyAsLong(launch);
  }

  @Override
  public long memoryMb() {
    return commands.memoryMb;
  }

  @Override
  public void readOutput(TaskName task, OutputQuery query, Consumer<@Nullable Output> onRead) {
    boolean kept = commands.keptOutput.contains(task.id() + "#" + query.attempt());
    loop.afterMicros(0, () -> onRead.accept(kept ? new Output(0, new byte[0], true) : null));
  }

  @Override
  public boolean outputAwaited() {
    return commands.outputAwaited;
  }

  @Override
  public void resultRecorded(String taskId, int attempt) {
    commands.keptOutput.remove(taskId + "#" + attempt);
  }

  @Override
  public String placeOfOutput(Address listen) {
    return requireNonNullElse(commands.placeOfOutput, listen.toString());
  }

  private final class Command implements Run {
    private final Consumer<Exit> onExit;
    private final LongSupplier useMb;
    private final boolean computes;
    private long beganAtMicros = loop.nowMicros() + SPAWN_MICROS;
    private @Nullable Launch launch;
    private int code;
    private double remainingMicros;
    private double keptFromCpuMicros;
    private long sinceMicros = loop.nowMicros();
    private long ceilingMb = Long.MAX_VALUE;
    private double speed = 1;
    private boolean ignoresTerm;
    private int otherRanks;
    private double unsureMicros;
    private boolean diesOfSignal;
    private Runnable onVacated = () -> {};
    private int codeAtTerm = TERMINATED_EXIT_CODE;
    private boolean evicted;
    private boolean collects;
    private boolean storing;
    private long storedAtMicros;
    private boolean inStep;
    private boolean sealed;
    private boolean launching;
    private SimulatedLauncher.@Nullable Turn turn;
    private boolean frozen;
    private boolean killed;
    private boolean ended;
    private Loop.@Nullable Timer exit;

    Command(
        long durationMicros,
        int code,
        LongSupplier useMb,
        boolean computes,
        Consumer<Exit> onExit) {
      this.computes = computes;
      this.remainingMicros = (double) (SPAWN_MICROS + durationMicros);
      this.useMb = useMb;
      this.code = code;
      this.onExit = onExit;
    }

    void stepLater() {
      loop.afterMicros(
          STEP_MICROS,
          () -> {
            inStep = frozen ? inStep : !inStep && !sealed;
            if (!ended) {
              stepLater();
            }
          });
    }

    void advance(long micros) {
      beganAtMicros -= micros;
      remainingMicros -= (double) micros;
    }

    @Override
    public RunHandle keep(byte[] claim) {
      var handle = new Handle(this, claim);
      handles.add(handle);
      return handle;
    }

    @Override
    public Phase phase() {
      return storing || ended ? Phase.ENDED : launching ? Phase.PREPARING : Phase.RUNNING;
    }

    @Override
    public boolean signalled() {
      return killed;
    }

    @Override
    public void kill() {
      signal(KILLED_EXIT_CODE, false);
    }

    @Override
    public void abandon() {
      signal(KILLED_EXIT_CODE, true);
    }

    @Override
    public void terminate() {
      if (ignoresTerm) {
        change(() -> killed |= remainingMicros > 0);
      } else {
        signal(codeAtTerm, false);
      }
    }

    private void signal(int exitCode, boolean evenStoring) {
      change(
          () -> {
            if ((storing ? evenStoring : remainingMicros > 0) && code != KILLED_EXIT_CODE) {
              code = exitCode;
              killed = true;
              remainingMicros = SPAWN_MICROS;
            }
          });
    }

    @Override
    public long memoryMb() {
      return loop.nowMicros() < beganAtMicros ? 0 : Math.min(ceilingMb, useMb.getAsLong());
    }

    @Override
    public void setSpeed(double next) {
      change(() -> speed = next);
    }

    @Override
    public void setMemoryCeilingMb(long next) {
      ceilingMb = Math.max(next, memoryMb());
    }

    @Override
    public void measure(Runnable onMeasured) {
      loop.afterMicros(0, () -> change(onMeasured));
    }

    @Override
    public boolean atCeiling() {
      return useMb.getAsLong() > ceilingMb;
    }

    @Override
    public long keptFromCpuMs() {
      return (long) Math.ceil((keptFromCpuMicros + keptSinceChangeMicros()) / 1000);
    }

    @Override
    public long unsureMs() {
      return (long) (unsureMicros / 1000);
    }

    @Override
    public void whenVacated(Runnable listener) {
      onVacated = listener;
    }

    @Override
    public Launching launching() {
      long micros = SPAWN_MICROS + commands.launchDelayMicros;
      return turn == null
          ? new Launching(0, micros, true)
          : new Launching(turn.inLineMicros(), turn.ownMicros() + micros, !launching || ended);
    }

    @Override
    public long heldUpMicros() {
      return Math.clamp(
          loop.nowMicros() - beganAtMicros + commands.launchDelayMicros,
          0,
          commands.launchDelayMicros);
    }

    @Override
    public boolean evicted() {
      return evicted;
    }

    @Override
    public @Nullable LongOutput longOutput(Stream stream) {
      return code == 1 && stream == Stream.STDERR ? COMPLAINT : null;
    }

    @Override
    public void freeze() {
      change(() -> frozen = true);
    }

    @Override
    public void thaw() {
      change(() -> frozen = false);
    }

    /** A command that only sleeps ends on time, however it is slowed. */
    private double pace() {
      return code == KILLED_EXIT_CODE ? 1 : frozen || launching ? 0 : computes ? speed : 1;
    }

    /** A command that is being killed needs no lease. */
    private boolean lapsed() {
      return loop.nowMicros() >= leaseEndMicros && code != KILLED_EXIT_CODE;
    }

    boolean acts() {
      return !frozen
          && !lapsed()
          && code != KILLED_EXIT_CODE
          && remainingMicros - ranSinceChangeMicros() * pace() >= 1;
    }

    private double ranSinceChangeMicros() {
      long untilMicros = lapsed() ? Math.max(sinceMicros, leaseEndMicros) : loop.nowMicros();
      return Math.clamp(
          remainingMicros / Math.max(pace(), 1e-9), 0, (double) (untilMicros - sinceMicros));
    }

    private double keptSinceChangeMicros() {
      return frozen || launching ? 0 : ranSinceChangeMicros() * (1 - pace());
    }

    /** A process goes on while its peer is stopped, so what remains may be negative. */
    private void advanceToNow() {
      double passedMicros = (double) (loop.nowMicros() - sinceMicros);
      double ranMicros = ranSinceChangeMicros();
      keptFromCpuMicros += keptSinceChangeMicros();
      unsureMicros += ranMicros * Math.min(pace(), otherRanks * (1 - pace()));
      sinceMicros = loop.nowMicros();
      remainingMicros -= ranMicros * pace();
      remainingMicros -= remainingMicros < 1 ? passedMicros - ranMicros : 0;
    }

    private void change(Runnable change) {
      if (ended) {
        return;
      }
      advanceToNow();
      change.run();
      if (exit != null) {
        exit.cancel();
      }
      boolean due = remainingMicros < 1;
      exit =
          ended || (!due && (pace() == 0 || lapsed()))
              ? null
              : loop.afterMicros(
                  storing
                      ? STORE_RETRY_MICROS
                      : due ? 0 : (long) Math.ceil(remainingMicros / pace()),
                  () -> change(this::end));
    }

    private void end() {
      if (remainingMicros >= 1 && !storing) {
        // The lease has lapsed since its end was timed.
        return;
      }
      storedAtMicros = storing ? storedAtMicros : loop.nowMicros() + commands.storingMicros;
      storing = collects && !killed && (commands.storeHangs || loop.nowMicros() < storedAtMicros);
      if (storing && commands.storeHangs) {
        loop.afterMicros(0, onVacated);
      }
      if (storing) {
        return;
      }
      ended = true;
      live.remove(this);
      launcher.ended(requireNonNull(launch));
      if (diesOfSignal) {
        onVacated.run();
        loop.afterMicros(DOUBT_MICROS, () -> report(TERMINATED_EXIT_CODE, DOUBT_MICROS));
      } else {
        report(code, 0);
      }
    }

    private void report(int exitCode, long lateMicros) {
      onExit.accept(
          new Exit(
              exitCode,
              computes && code == 0 ? beganAtMicros + "\n" : "",
              "",
              null,
              commands.cpuMs,
              memoryMb(),
              null,
              true,
              killed,
              keptFromCpuMs(),
              commands.launchDelayMicros,
              lateMicros + (long) Math.max(0, -remainingMicros)));
    }
  }
}
