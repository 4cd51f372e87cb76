package dev.allot.node.exec;

import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.env.Runner;
import dev.allot.node.log.Log;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs commands as isolated processes. Only {@link #close} blocks, and callbacks go through the
 * loop.
 */
public final class ProcessRunner implements Runner, AutoCloseable {
  private static final int EXPIRY_PERIOD_SECONDS = 60;

  /** Its cell suits every lane that has no account of its own. */
  private static final String NO_LANE = "";

  private final ExecConfig config;
  private final IsolationSource isolation;
  private final Executor loop;
  private final Log log;
  private final HiddenPaths hidden;
  private final OutputStore outputs;
  private final Set<CommandRun> runs = ConcurrentHashMap.newKeySet();

  /** One thread for each running command, so the worker's slots bound it. */
  private final Executor background = Executors.newCachedThreadPool(threads("allot-task"));

  /** Expires idle cells. */
  private final ScheduledExecutorService keeper =
      Executors.newSingleThreadScheduledExecutor(threads("allot-cells"));

  private @Nullable CellPool cells;
  private boolean expiring;
  private boolean closed;

  /** Asked at the first command, and again for as long as it fails. */
  interface IsolationSource {
    Isolation find() throws IOException;
  }

  private ProcessRunner(
      ExecConfig config, IsolationSource isolation, Executor loop, Log log, HiddenPaths hidden) {
    this.isolation = isolation;
    this.log = log;
    this.config = config;
    this.loop = loop;
    this.hidden = hidden;
    outputs =
        new OutputStore(
            config.folder().resolve("output"),
            OutputStore.BUDGET_BYTES,
            InstantSource.system(),
            log);
  }

  /** Never fails for want of isolation: such a peer still runs synthetic tasks. */
  public static ProcessRunner open(ExecConfig config, Executor loop, Log log) {
    return open(config, () -> config.isolate() ? Isolation.best() : Isolation.NONE, loop, log);
  }

  static ProcessRunner open(ExecConfig config, IsolationSource isolation, Executor loop, Log log) {
    List<Path> secrets = new ArrayList<>(config.hidden());
    secrets.add(config.folder());
    ProcessRunner runner =
        new ProcessRunner(config, isolation, loop, log, new HiddenPaths(secrets));
    try {
      Folders.create(config.folder(), "rwx------");
      runner.hidden.publish();
    } catch (IOException e) {
      log.say("other peers on this host cannot learn what to hide of this one: " + e);
    }
    return runner;
  }

  /** Makes the first cell in the background, so that the first command does not wait for it. */
  public void prepare() {
    background.execute(
        () -> {
          try {
            cells().makeSpare(NO_LANE);
          } catch (IOException | RuntimeException _) {
            // The first command tries again, and reports the fault.
          }
        });
  }

  @Override
  public Run start(Launch launch, Consumer<Exit> onExit) {
    RunOutput output = outputs.begin(launch);
    CommandRun run = new CommandRun(launch, output.stdout(), background, log);
    runs.add(run);
    background.execute(
        () -> {
          Exit exit = execute(run);
          outputs.end(output, exit.code() == 0);
          runs.remove(run);
          answer(() -> onExit.accept(exit));
        });
    return run;
  }

  @Override
  public long memoryMb() {
    return Sandbox.slotBytes(1) >> 20;
  }

  @Override
  public void readOutput(String taskId, OutputQuery query, Consumer<@Nullable Output> onRead) {
    outputs.read(taskId, query, output -> answer(() -> onRead.accept(output)));
  }

  private Exit execute(CommandRun run) {
    try {
      return run.execute(cells());
    } catch (IOException | RuntimeException e) {
      // The message of a file system's exception is often only a path.
      String cause = e.getClass() == IOException.class ? e.getMessage() : e.toString();
      String fault =
          "this peer cannot run commands" + (config.isolate() ? " in isolation: " : ": ") + cause;
      return Exit.ofPeerFault(fault, run.launched());
    }
  }

  private synchronized CellPool cells() throws IOException {
    if (closed) {
      throw new IOException("it is stopping");
    }
    if (cells == null) {
      cells =
          new CellPool(
              new Sandbox(config, isolation.find(), hidden, log), config.slots(), background);
      startExpiry();
    }
    return cells;
  }

  private synchronized void startExpiry() {
    if (!expiring) {
      expiring = true;
      var _ =
          keeper.scheduleWithFixedDelay(
              this::expire, EXPIRY_PERIOD_SECONDS, EXPIRY_PERIOD_SECONDS, TimeUnit.SECONDS);
    }
  }

  private void expire() {
    synchronized (this) {
      if (cells != null) {
        cells.expire();
      }
    }
  }

  private void answer(Runnable callback) {
    try {
      loop.execute(callback);
    } catch (RejectedExecutionException _) {
      // The peer has stopped, so nobody waits.
    }
  }

  /** Kills the running commands, and waits a few seconds for their cells to be removed. */
  @Override
  public synchronized void close() {
    closed = true;
    keeper.shutdown();
    outputs.close();
    runs.forEach(CommandRun::kill);
    try {
      if (cells != null) {
        cells.close();
      }
    } catch (IOException e) {
      log.say("cannot clean up after commands: " + e);
    }
  }

  private static ThreadFactory threads(String name) {
    return Thread.ofPlatform().daemon().name(name + "-", 1).factory();
  }
}
