package dev.allot.exec.step;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.primitives.Longs;
import dev.allot.api.ApiException;
import dev.allot.api.Step;
import dev.allot.env.Crew;
import dev.allot.env.Runner;
import dev.allot.exec.cell.Cell;
import dev.allot.exec.cell.Command;
import dev.allot.exec.cell.OutputRelays;
import dev.allot.exec.entry.Entrance;
import dev.allot.exec.keep.KeptRun;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.exec.mount.CellFiles;
import dev.allot.slurm.StepRequest;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.submit.JobShell;
import dev.allot.slurm.submit.StepPlan;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves one Slurm job's srun, on a socket in its cell. Being in the cell is the right to call, so
 * a step needs no token, no API and no other peer.
 */
public final class JobSteps implements AutoCloseable {
  private static final String PROGRAM = "srun";

  /** What a call and its plan take is not known until they are there. */
  private static final int MOST_CALLS_BEING_READ = 8;

  private final Cell cell;
  private final Entrance entrance;
  private final FarRanks farRanks;
  private final Map<String, String> ofJob = new TreeMap<>();
  private final Consumer<List<Long>> onRelays;
  private final Executor threads;
  private final KeptRun kept;
  private final Ticker clock;
  private final StepTurns turns;
  private final AtomicInteger numbers = new AtomicInteger();
  private final CallRoom calls = new CallRoom();
  private final Semaphore readers = new Semaphore(MOST_CALLS_BEING_READ);
  private final Set<Descriptor> sockets = new HashSet<>();
  private final TreeMap<Integer, Step> steps = new TreeMap<>();
  private @Nullable Descriptor ofRelays;
  private @Nullable String outputFailure;
  private volatile boolean closed;
  private SrunProgram program = new SrunProgram(UUID.randomUUID().toString());
  private List<Long> relayPids = List.of();
  private @Nullable Descriptor listener;
  private volatile @Nullable DatagramSocket reservedPort;
  private Map<String, String> ofOwnPort = Map.of();

  /** {@code onRelays} gets the pids, in the cell, of the processes that write the job's files. */
  public JobSteps(
      Cell cell,
      Entrance entrance,
      FarRanks farRanks,
      Map<String, String> variables,
      Consumer<List<Long>> onRelays,
      KeptRun kept,
      Ticker clock,
      Executor threads) {
    this.kept = kept;
    this.clock = clock;
    this.cell = cell;
    this.entrance = entrance;
    this.farRanks = farRanks;
    variables.forEach(
        (name, value) -> ofJob.put(name, new String(value.getBytes(UTF_8), ISO_8859_1)));
    this.onRelays = onRelays;
    this.threads = threads;
    turns = new StepTurns(threads);
  }

  /** Empty unless sbatch or srun sent the task, or this is the first of its several machines. */
  public static Map<String, String> variablesFor(Runner.Launch launch, CellFiles files)
      throws IOException {
    Map<String, String> given = launch.process().env();
    Crew crew = launch.crew();
    if (files.image() != null
        || (crew == null ? given == null || !StepPlan.isJob(given) : crew.rank() > 0)) {
      return Map.of();
    }
    Map<String, String> own =
        new HashMap<>(crew == null ? Map.of() : CrewVariables.of(launch, crew, files));
    own.put(SlurmCaller.SRUN_VARIABLE, files.inside().resolve(PROGRAM).toString());
    return own;
  }

  /** Call it before the task has a process. */
  public void open(UnixAccount account) throws IOException {
    CellFiles files = cell.files();
    files.addProgram(PROGRAM, program.build(files.inside()), account);
    if (!StepPlan.isJob(ofJob)) {
      files.addScripts(CrewVariables.FOLDER, JobShell.commandsOfATask());
      reservedPort =
          MasterPort.reserve(Integer.parseInt(ofJob.getOrDefault(CrewVariables.PORT, "0")));
    }
    Path socket = files.onHost().resolve(SrunProgram.SOCKET);
    Files.deleteIfExists(socket);
    listenAt(Descriptor.listen(socket));
    CellFiles.reserve(socket, account);
  }

  /** In place of that. A call that came while the job had no peer still waits to be accepted. */
  public synchronized void resume(KeptRun.Steps saved, List<Descriptor> held) {
    program = new SrunProgram(saved.secret());
    numbers.set(saved.nextNumber());
    saved.ended().forEach(this::note);
    relayPids = saved.relayPids();
    outputFailure = saved.outputFailure();
    if (held.size() > 1) {
      ofRelays = held.getLast();
      var _ = own(ofRelays);
      onRelays.accept(relayPids);
    }
    listenAt(held.getFirst());
  }

  private synchronized void listenAt(Descriptor socket) {
    listener = socket;
    var _ = own(socket);
    kept.saveSteps(saved());
    threads.execute(() -> accept(socket));
  }

  private synchronized KeptRun.Steps saved() {
    return new KeptRun.Steps(
        program.secret, numbers.get(), List.copyOf(steps.values()), relayPids, outputFailure);
  }

  /** What {@link #resume} takes. */
  public synchronized List<Descriptor> toHold() {
    return Stream.of(listener, ofRelays).filter(Objects::nonNull).toList();
  }

  /** As under Slurm, a job's ranks are told of no port, unless another job here has its own. */
  private synchronized Map<String, String> portOfJob(String id) throws IOException {
    Long number = Longs.tryParse(id);
    if (reservedPort == null && number != null && !closed) {
      try {
        reservedPort = MasterPort.reserve(MasterPort.ofLightning(number));
      } catch (BindException _) {
        int port = MasterPort.findFree();
        reservedPort = MasterPort.reserve(port);
        ofOwnPort = Map.of("MASTER_PORT", "" + port);
      }
    }
    return ofOwnPort;
  }

  private synchronized void endCall() {
    kept.endCall(saved());
  }

  private synchronized boolean own(Descriptor socket) {
    return !closed && sockets.add(socket);
  }

  private synchronized void release(Descriptor socket) {
    sockets.remove(socket);
    socket.close();
  }

  private void accept(Descriptor socket) {
    try {
      while (true) {
        readers.acquire();
        // A call that is accepted is lost with this process.
        while (Descriptor.poll(TimeUnit.HOURS.toNanos(1), socket) == 0) {}
        if (closed) {
          return;
        }
        kept.beginCall();
        calls.take();
        try {
          Descriptor connection = socket.accept();
          threads.execute(() -> new Call(connection).begin());
        } catch (IOException e) {
          endCall();
          calls.giveBack();
          throw e;
        }
      }
    } catch (IOException | InterruptedException _) {
      // The job has ended. Otherwise its further steps fail to connect, and say so.
    } finally {
      socket.shutDown(Linux.SHUT_RDWR);
      release(socket);
    }
  }

  private interface Part {
    /** Returns whether the call goes on. */
    boolean serve() throws IOException, InterruptedException;
  }

  /** One call of srun. A step is read and planned twice, before its wait and after it. */
  private final class Call implements StepTurns.Waiter {
    private final SrunProcess srun;
    private StepTurns.@Nullable Demand demand;
    private int number;
    private boolean hasSeveralRanks;
    private boolean isOfRelays;

    Call(Descriptor connection) {
      srun = new SrunProcess(connection);
    }

    void begin() {
      serve(() -> own(srun.connection()) && answer(program.read(srun.connection())));
      readers.release();
    }

    private void serve(Part part) {
      boolean goesOn = false;
      try {
        try {
          goesOn = part.serve();
        } catch (IOException | ApiException e) {
          srun.exit(1, "srun: error: " + e.getMessage() + "\n");
        } catch (RuntimeException | StackOverflowError e) {
          // The job wrote all that was read, and must not be able to stop its peer.
          srun.exit(1, "srun: error: the job's peer cannot make sense of this call: " + e + "\n");
        }
      } catch (IOException | InterruptedException _) {
        // If srun still runs, it says that it has lost the peer.
      } finally {
        if (!goesOn) {
          if (!isOfRelays) {
            release(srun.connection());
          }
          endCall();
          calls.giveBack();
        }
      }
    }

    private boolean answer(SrunProgram.Request request) throws IOException {
      List<String> words = request.words();
      if (words.size() > 1 && words.getFirst().equals(SlurmCaller.RELAY_OPTION)) {
        isOfRelays = relay(words.subList(1, words.size()), request.variables(), srun);
        return false;
      }
      StepRequest.Answer answer =
          StepRequest.answer(words, request.variables(), ofJob, numbers::getAndIncrement);
      StepPlan plan = answer.plan();
      srun.print(1, answer.out());
      srun.print(2, answer.err());
      if (plan == null) {
        srun.exit(answer.code(), "");
        return false;
      }
      if (plan.onOwnTerminal()) {
        StepPlan.Rank only = plan.ranks(List.of(new StepPlan.Place(0, List.of()))).getFirst();
        srun.become(only.command(), only.variables());
        return false;
      }
      if (CrewVariables.passesOnDevices(words, ofJob, cell.processes()::list)) {
        srun.become(CrewVariables.REFUSAL_OF_GENVALL, Map.of("PATH", Command.DEFAULT_PATH));
        return false;
      }
      number = plan.number();
      hasSeveralRanks = plan.rankCount() > 1;
      demand = demandOf(plan, request);
      if (demand.bytes() > demand.mostBytes()) {
        throw new IOException(
            "the arguments and variables of the step's %d ranks are over %d MiB in all"
                .formatted(plan.rankCount(), demand.mostBytes() >> 20));
      }
      turns.join(this);
      return true;
    }

    private static StepTurns.Demand demandOf(StepPlan plan, SrunProgram.Request request) {
      return new StepTurns.Demand(plan.needs(), request.bytes() * (1 + plan.rankCount()));
    }

    @Override
    public StepTurns.Demand demand() {
      return requireNonNull(demand);
    }

    @Override
    public boolean hasEnded() {
      return closed || srun.hasEnded();
    }

    @Override
    public void proceed(StepTurns.@Nullable Turn turn) {
      serve(
          () -> {
            if (turn != null) {
              run(turn);
            }
            return false;
          });
    }

    private void run(StepTurns.Turn turn) throws IOException, InterruptedException {
      StepPlan plan;
      RunningStep step;
      int code;
      try {
        plan = planAgain();
        String gpus = ofJob.getOrDefault("CUDA_VISIBLE_DEVICES", "");
        step = new RunningStep(plan, srun, cell, gpus, farRanks, clock);
        code = runAndNote(plan, step, turn);
      } finally {
        turns.giveBack(turn);
      }
      String lost = "srun: error: some output of step " + plan.id() + " could not be written\n";
      srun.exit(code, step.lostOutput() ? lost : "");
    }

    private StepPlan planAgain() throws IOException, InterruptedException {
      readers.acquire();
      try {
        SrunProgram.Request request = srun.askAgain();
        Map<String, String> variables = new HashMap<>(request.variables());
        if (hasSeveralRanks && !variables.containsKey("MASTER_PORT")) {
          variables.putAll(portOfJob(variables.getOrDefault("SLURM_JOB_ID", "")));
        }
        StepPlan plan = StepRequest.answer(request.words(), variables, ofJob, () -> number).plan();
        if (plan == null || !demandOf(plan, request).equals(demand)) {
          throw new IOException("its arguments or variables changed while it waited");
        }
        return plan;
      } finally {
        readers.release();
      }
    }

    private int runAndNote(StepPlan plan, RunningStep step, StepTurns.Turn turn)
        throws IOException, InterruptedException {
      Step begun = plan.begunAt(System.currentTimeMillis());
      note(begun);
      int code = 1;
      boolean ran = false;
      try {
        code = step.run(turn.places(), entrance, threads);
        ran = true;
        code = code == 0 && step.lostOutput() ? 1 : code;
        return code;
      } finally {
        Integer kept = ran || !srun.hasEnded() ? Integer.valueOf(code) : null;
        note(begun.ended(System.currentTimeMillis(), kept, step.cpuMs()));
      }
    }
  }

  /** A success makes way first, as a result must stay small. */
  private synchronized void note(Step step) {
    steps.put(step.number(), step);
    if (steps.size() > Step.MOST_KEPT) {
      steps.remove(
          steps.descendingMap().values().stream()
              .filter(each -> Integer.valueOf(0).equals(each.exitCode()))
              .findFirst()
              .map(Step::number)
              .orElse(steps.lastKey()));
    }
  }

  /** Null if none has begun. */
  public synchronized @Nullable List<Step> steps() {
    return steps.isEmpty() ? null : List.copyOf(steps.values());
  }

  /** Starts the job's script behind {@link OutputRelays}, which report on the connection. */
  private boolean relay(List<String> command, Map<String, String> variables, SrunProcess srun)
      throws IOException {
    synchronized (this) {
      if (ofRelays != null) {
        throw new IOException("the job's script has begun already");
      }
    }
    List<Long> pids =
        srun.relay(
            name(variables.get(SlurmCaller.STDOUT_VARIABLE)),
            name(variables.get(SlurmCaller.STDERR_VARIABLE)),
            ofJob.containsKey("SLURM_OPEN_MODE") || ofJob.containsKey("SLURM_ARRAY_TASK_COUNT"));
    onRelays.accept(pids);
    if (!kept.holdAlso(srun.connection(), () -> takeRelays(srun.connection(), pids))) {
      return false;
    }
    srun.become(command, variables);
    return true;
  }

  private synchronized boolean takeRelays(Descriptor connection, List<Long> pids) {
    if (closed || ofRelays != null) {
      return false;
    }
    ofRelays = connection;
    relayPids = pids;
    return true;
  }

  private static @Nullable String name(@Nullable String bytes) {
    return bytes == null ? null : new String(bytes.getBytes(ISO_8859_1), UTF_8);
  }

  /** Why one of the job's files lacks some of what it wrote. Ask after {@link #close}. */
  public synchronized @Nullable String outputFailure() {
    return outputFailure;
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      if (reservedPort != null) {
        reservedPort.close();
      }
      sockets.forEach(socket -> socket.shutDown(Linux.SHUT_RDWR));
      if (ofRelays != null) {
        String failure = failureOn(ofRelays);
        if (failure != null) {
          outputFailure = failure;
          kept.saveSteps(saved());
        }
        release(ofRelays);
      }
    }
  }

  private static @Nullable String failureOn(Descriptor connection) {
    try {
      ByteBuffer said = connection.read();
      return said == null ? null : OutputRelays.failureIn(UTF_8.decode(said).toString());
    } catch (IOException _) {
      return null;
    }
  }
}
