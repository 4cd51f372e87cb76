package dev.allot.exec.step;

import com.google.common.base.Ticker;
import dev.allot.api.ExecRequest;
import dev.allot.api.Output;
import dev.allot.exec.cell.Cell;
import dev.allot.exec.cell.CellProcesses;
import dev.allot.exec.entry.EnteredCommand;
import dev.allot.exec.entry.Entrance;
import dev.allot.exec.entry.FarRank;
import dev.allot.exec.entry.RankControl;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Libc;
import dev.allot.exec.linux.Linux;
import dev.allot.slurm.submit.StepPlan;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One step, from its turn to its end. Each rank is an {@link EnteredCommand}, and this joins their
 * streams, signals and exit codes to those of srun. One thread runs it.
 */
final class RunningStep {
  /** Slurm's default KillWait. */
  private static final long KILL_WAIT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** What the ranks leave may be a filter that is passing on their last lines. */
  private static final long LEFTOVER_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long LONG_WAIT_NANOS = TimeUnit.HOURS.toNanos(1);

  /** The clock may stand just before a deadline. */
  private static final long SHORT_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int MOST_UNREAD_BYTES = 256 << 10;
  private static final int RUNNING = -1;

  private final StepPlan plan;
  private final SrunProcess srun;
  private final CellProcesses processes;
  private final String folder;
  private final String gpus;
  private final FarRanks farRanks;
  private final Ticker clock;
  private final StepOutput output = new StepOutput();
  private final List<Rank> ranks = new ArrayList<>();
  private final Map<SrunProcess.FileId, Integer> targets = new HashMap<>();
  private final Map<String, Integer> files = new HashMap<>();
  private @Nullable Descriptor input;
  private int highest;
  private long cpuMicros;
  private @Nullable Long killAtNanos;
  private @Nullable Long timeUpAtNanos;
  private boolean killed;

  /**
   * @param gpus those that the job sees on this machine
   * @param clock stands while the job is frozen, and leaves out the time that slowing costs it
   */
  RunningStep(
      StepPlan plan, SrunProcess srun, Cell cell, String gpus, FarRanks farRanks, Ticker clock) {
    this.clock = clock;
    this.plan = plan;
    this.srun = srun;
    this.gpus = gpus;
    this.farRanks = farRanks;
    processes = cell.processes();
    folder = cell.files().inside().toString();
  }

  /** Returns srun's exit code. No process of the step is left then, nor if it throws. */
  int run(List<StepPlan.Place> places, Entrance entrance, Executor threads)
      throws IOException, InterruptedException {
    List<StepPlan.Rank> planned = plan.ranks(places);
    List<int[]> streams = openFiles(planned);
    SrunProcess.FileId source = srun.identify(0, "");
    boolean copiesInput =
        (planned.size() > 1 || planned.getFirst().machine() > 0)
            && !plan.readsFile()
            && source != null
            && !source.isDevice();
    int signals = srun.holdSignals();
    try (Descriptor alarm = Descriptor.event();
        Descriptor copier = srun.copyOutput();
        Descriptor in = copiesInput ? srun.copyInput() : srun.input()) {
      input = copiesInput ? in : null;
      srun.reportSignals(signals);
      try {
        for (StepPlan.Rank each : planned) {
          int[] to = streams.get(ranks.size());
          var rank =
              new Rank(ranks.size(), each.host(), to, each.label(), planned.size() == 1, alarm);
          if (each.machine() == 0) {
            var request = new ExecRequest(each.command(), each.variables(), "/", null);
            var how = new EnteredCommand.AsRank(copiesInput ? null : in, to[0] == to[1], null);
            rank.command = entrance.enterRank(request, how, rank, threads);
          } else {
            rank.command =
                farRanks.start(
                    each.machine(),
                    new FarRank(each.command(), each.variables(), to[0] == to[1], folder, gpus),
                    rank,
                    clock);
            if (!copiesInput) {
              rank.command.write(new byte[0]);
            }
          }
          ranks.add(rank);
        }
        follow(alarm, copier);
      } finally {
        ranks.forEach(rank -> rank.command.abandon());
        for (Rank rank : ranks) {
          rank.ended.await();
          farRanks.forget(rank.command);
          cpuMicros += rank.command.cpuMicros();
        }
      }
      flush(copier);
    }
    return highest;
  }

  long cpuMs() {
    return cpuMicros / 1000;
  }

  boolean lostOutput() {
    return output.lostSome();
  }

  /** Returns srun's descriptors for each rank's two streams. A file has one, whatever its names. */
  private List<int[]> openFiles(List<StepPlan.Rank> planned) throws IOException {
    int stdout = target(1);
    int stderr = target(2);
    // What is open already has output that is not this step's to remove.
    Set<SrunProcess.FileId> kept = new HashSet<>(targets.keySet());
    for (String file : plan.filesOfJob()) {
      kept.add(srun.identify(Linux.AT_FDCWD, file));
    }
    List<int[]> streams = new ArrayList<>();
    for (StepPlan.Rank rank : planned) {
      int out = rank.stdout() == null ? stdout : open(rank.stdout(), kept);
      int err =
          rank.stderr() != null ? open(rank.stderr(), kept) : rank.stdout() == null ? stderr : out;
      streams.add(new int[] {out, err});
    }
    return streams;
  }

  private int open(String file, Set<SrunProcess.FileId> kept) throws IOException {
    Integer known = files.get(file);
    if (known != null) {
      return known;
    }
    int opened = srun.open(file);
    boolean isOpen = file.matches("(?s)/dev/(std|fd/).*|/proc/.*/fd/.*");
    if (!plan.appends() && !isOpen && kept.add(srun.identify(opened, ""))) {
      srun.empty(opened);
    }
    int target = target(opened);
    files.put(file, target);
    return target;
  }

  private int target(int descriptor) throws IOException {
    SrunProcess.FileId id = srun.identify(descriptor, "");
    return id == null ? descriptor : targets.computeIfAbsent(id, _ -> descriptor);
  }

  private void follow(Descriptor alarm, Descriptor copier) throws IOException {
    if (plan.seconds() > 0) {
      timeUpAtNanos = clock.read() + TimeUnit.SECONDS.toNanos(plan.seconds());
    }
    while (true) {
      boolean allEnded = ranks.stream().allMatch(rank -> rank.ended.getCount() == 0);
      ranks.forEach(this::noteExit);
      if (allEnded) {
        return;
      }
      long waitNanos = keepTime();
      send(copier);
      boolean wantsInput = ranks.stream().allMatch(Rank::hasRoomForInput);
      int ready =
          Descriptor.pollWriting(
              waitNanos,
              output.isEmpty() ? null : copier,
              alarm,
              srun.connection(),
              copier,
              wantsInput ? input : null);
      if ((ready & 1) != 0) {
        var _ = alarm.read();
      }
      if ((ready & 2) != 0) {
        passOn(srun.nextSignal());
      }
      if ((ready & 4) != 0) {
        var _ = takeReport(copier);
      }
      if ((ready & 8) != 0 && input != null) {
        shareInput(input.read());
      }
    }
  }

  private void noteExit(Rank rank) {
    int code = rank.code;
    if (code == RUNNING || rank.noted) {
      return;
    }
    rank.noted = true;
    highest = Math.max(highest, code);
    if (code != 0) {
      output.say(
          "srun: error: %s: task %d: Exited with exit code %d"
              .formatted(rank.host, rank.number, code));
      if (plan.killsOnBadExit()) {
        stop();
      }
    }
    if (ranks.stream().allMatch(each -> each.noted)) {
      timeUpAtNanos = null;
      killAtNanos = killAtNanos != null ? killAtNanos : clock.read() + LEFTOVER_NANOS;
    }
  }

  /** Returns how long to wait. */
  private long keepTime() {
    long now = clock.read();
    if (timeUpAtNanos != null && now - timeUpAtNanos >= 0) {
      output.say("srun: error: *** STEP " + plan.id() + " CANCELLED DUE TO TIME LIMIT ***");
      stop();
    }
    if (killAtNanos != null && !killed && now - killAtNanos >= 0) {
      killed = true;
      if (ranks.stream().anyMatch(rank -> rank.noted && !rank.command.isGone())) {
        output.say("srun: warning: killed the processes that step " + plan.id() + " left running");
      }
      ranks.forEach(rank -> rank.command.kill());
    }
    Long next = killAtNanos == null ? timeUpAtNanos : killed ? null : killAtNanos;
    return next == null ? LONG_WAIT_NANOS : Math.max(SHORT_WAIT_NANOS, next - now);
  }

  private void stop() {
    timeUpAtNanos = null;
    if (killAtNanos == null) {
      killAtNanos = clock.read() + KILL_WAIT_NANOS;
      ranks.forEach(rank -> rank.command.signal(Linux.SIGTERM));
    }
  }

  private void passOn(SrunProcess.Signal signal) {
    int number = Math.floorMod(signal.number(), Long.SIZE);
    long sender = signal.sender();
    boolean byPeer = signal.byKill() && (sender == 0 || sender == ProcessHandle.current().pid());
    for (Rank rank : ranks) {
      if (!byPeer || !rank.hasHad(number)) {
        rank.command.signal(number);
      }
    }
  }

  /** The ranks must not take a part of their input for all of it. */
  private void shareInput(@Nullable ByteBuffer message) throws IOException {
    if (message == null) {
      throw new IOException("the process that reads the step's input was killed");
    }
    if (Libc.check("cannot read the step's input", message.getLong()) == 0) {
      input = null;
    }
    byte[] bytes = new byte[message.remaining()];
    message.get(bytes);
    for (Rank rank : ranks) {
      if (rank.code == RUNNING) {
        rank.unread.addAndGet(bytes.length);
        rank.command.write(bytes);
      }
    }
  }

  private void send(Descriptor copier) throws IOException {
    output.sendTo(copier);
    if (output.hasRoom()) {
      ranks.forEach(Rank::resume);
    }
  }

  /** Returns whether it was the last, which follows the last frame. */
  private boolean takeReport(Descriptor copier) throws IOException {
    ByteBuffer report = copier.read();
    if (report == null) {
      throw new IOException("the process that writes the step's output was killed");
    }
    int target = report.getInt(0);
    if (target == SrunProcess.FINISHED) {
      return true;
    }
    output.onFailedWrite(target, report.getLong(Long.BYTES));
    ranks.forEach(Rank::closeBrokenStreams);
    return false;
  }

  /** With no rank left to take it, Ctrl-C gives up the rest. */
  private void flush(Descriptor copier) throws IOException {
    files.values().stream().distinct().filter(target -> target > 2).forEach(output::close);
    for (boolean sending = true; ; ) {
      output.sendTo(copier);
      if (sending && output.isEmpty()) {
        copier.shutDown(Linux.SHUT_WR);
        sending = false;
      }
      int ready =
          Descriptor.pollWriting(
              LONG_WAIT_NANOS, sending ? copier : null, copier, srun.connection());
      if ((ready & 1) != 0 && takeReport(copier)) {
        return;
      }
      if ((ready & 2) != 0) {
        SrunProcess.Signal signal = srun.nextSignal();
        if (!signal.byKill() && signal.number() == Linux.SIGINT) {
          throw new IOException("interrupted before all output was written");
        }
      }
    }
  }

  /** Its listener's methods come on the rank's own thread. */
  private final class Rank implements EnteredCommand.Listener {
    final int number;
    final String host;
    final CountDownLatch ended = new CountDownLatch(1);
    final AtomicInteger unread = new AtomicInteger();
    private final List<StepOutput.Lines> lines;
    private final Descriptor alarm;
    private volatile boolean paused;
    volatile int code = RUNNING;
    boolean noted;

    /** For each signal, how many to the whole job are accounted for. Null until it has begun. */
    private volatile long @Nullable [] broadcasts;

    @SuppressWarnings("NullAway.Init") // It needs its listener first.
    RankControl command;

    Rank(int number, String host, int[] to, String label, boolean only, Descriptor alarm) {
      this.host = host;
      this.number = number;
      this.alarm = alarm;
      boolean alone = only && label.isEmpty();
      lines = List.of(output.new Lines(to[0], label, alone), output.new Lines(to[1], label, alone));
    }

    /** Whether the peer has sent this to the whole job, and to this rank too, since last asked. */
    boolean hasHad(int signal) {
      long[] seen = broadcasts;
      if (seen == null) {
        return false;
      }
      long before = seen[signal];
      seen[signal] = processes.broadcasts(signal);
      return seen[signal] > before;
    }

    boolean hasRoomForInput() {
      return code != RUNNING || unread.get() < MOST_UNREAD_BYTES;
    }

    void resume() {
      if (paused) {
        paused = false;
        command.wake();
      }
    }

    void closeBrokenStreams() {
      for (Output.Stream stream : Output.Stream.values()) {
        if (output.isBroken(linesOf(stream).target)) {
          command.closeOutput(stream);
        }
      }
    }

    private StepOutput.Lines linesOf(Output.Stream stream) {
      return stream == Output.Stream.STDOUT ? lines.getFirst() : lines.getLast();
    }

    @Override
    public void began() {
      broadcasts = IntStream.range(0, Long.SIZE).mapToLong(processes::broadcasts).toArray();
    }

    @Override
    public boolean hasRoom() {
      if (output.hasRoom()) {
        return true;
      }
      paused = true;
      alarm.raise();
      return false;
    }

    @Override
    public void printed(Output.Stream stream, byte[] bytes) {
      linesOf(stream).add(bytes);
      alarm.raise();
    }

    @Override
    public void tookInput(int bytes) {
      unread.addAndGet(-bytes);
      alarm.raise();
    }

    @Override
    public void exited(int code) {
      this.code = code;
      alarm.raise();
    }

    @Override
    public void ended(int code, String reason) {
      lines.forEach(StepOutput.Lines::end);
      if (!reason.isEmpty()) {
        output.say("srun: error: task " + number + ": " + reason);
      }
      if (this.code == RUNNING) {
        this.code = code;
      } else if (this.code == 0 && code != 0) {
        // It had exited, and then the way to it broke before the end of its output.
        output.noteLoss();
      }
      // Under the lock, so that the step cannot close the alarm in between.
      synchronized (alarm) {
        ended.countDown();
        alarm.raise();
      }
    }
  }
}
