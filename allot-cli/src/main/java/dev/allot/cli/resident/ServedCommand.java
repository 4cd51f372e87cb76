package dev.allot.cli.resident;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.cli.Main;
import dev.allot.cli.command.Stdio;
import dev.allot.client.process.CallingProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One command that a resident runs for a launcher. Until it has begun it can neither read, write
 * nor call a pool, and whatever stops it leaves the launcher to start a JVM of its own.
 */
final class ServedCommand extends CallingProcess {
  /** The launcher adds this variable last. */
  private static final String LAST_WORD = "ALLOT_END_OF_CALL=";

  private static final int BY_SIGNAL = 128;

  private final LauncherLink launcher;
  private final RelayedStreams streams;
  private final boolean onTerminal;
  private final boolean inputIsReady;
  private final List<String> arguments = new ArrayList<>();
  private final Map<String, String> variables;
  private final Path folder;
  private final Set<Thread> hooks = new HashSet<>();
  private volatile boolean begun;

  /** Set by the first signal, or when the command returns, whichever comes first. */
  private volatile boolean exiting;

  ServedCommand(LauncherLink launcher) throws IOException {
    this.launcher = launcher;
    streams = new RelayedStreams(launcher, () -> begun, () -> exiting);
    onTerminal = Boolean.parseBoolean(launcher.word());
    inputIsReady = Boolean.parseBoolean(launcher.word());
    String locale = launcher.word();
    for (int left = Integer.parseInt(launcher.word()); left > 0; left--) {
      arguments.add(launcher.word());
    }
    Map<String, String> given = new HashMap<>();
    for (String word = launcher.word(); !word.equals(LAST_WORD); word = launcher.word()) {
      int equals = word.indexOf('=');
      if (equals >= 0) {
        given.putIfAbsent(word.substring(0, equals), word.substring(equals + 1));
      }
    }
    variables = Main.callersEnvironment(given, locale);
    folder = Files.readSymbolicLink(proc().resolve("cwd"));
  }

  /** Returns when the launcher has gone. */
  void run() {
    Thread main = Thread.ofPlatform().name("main").daemon().start(this::runMain);
    launcher.listen(this::onSignal);
    main.interrupt();
  }

  private void runMain() {
    takeOverThread();
    Stdio stdio = streams.stdio();
    int code = 1;
    try {
      if (seesWhatItsProcessWould()) {
        code = new Main(variables, stdio).runShared(this::begin, arguments.toArray(String[]::new));
      }
    } catch (Gone _) {
      // Nobody is left to tell, or nothing has happened yet.
    } catch (IOException | RuntimeException | Error e) {
      if (begun && !launcher.isClosed()) {
        String trace = "Exception in thread \"main\" " + Throwables.getStackTraceAsString(e);
        var _ = launcher.write(2, trace.getBytes(UTF_8));
      }
    } finally {
      if (!begun) {
        launcher.decline();
      } else if (beginExit()) {
        launcher.exit(code);
      }
      NativeCalls.leaveFolder();
    }
  }

  private boolean seesWhatItsProcessWould() throws IOException {
    String status = Files.readString(proc().resolve("status"), ISO_8859_1);
    int umask = status.indexOf("\nUmask:\t") + "\nUmask:\t".length();
    NativeCalls.moveThread(proc().resolve("cwd"), Integer.parseInt(status, umask, umask + 4, 8));
    // The folder may have been deleted, or have a name that is no text.
    return Files.isSameFile(Path.of(folder.toString()), proc().resolve("cwd"))
        && !SpecialPaths.areAmong(arguments, variables, folder)
        // Only submit asks whether input waits.
        && (!arguments.getFirst().equals("submit") || streams.canMeasureInput(inputIsReady));
  }

  private void begin(boolean canShareJvm) {
    if (!canShareJvm) {
      throw new Gone();
    }
    launcher.begin();
    begun = true;
  }

  /** As in a JVM, the command goes on while its hooks run, and is then cut off. */
  private void onSignal(int number) {
    if (beginExit()) {
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                hooks.forEach(Thread::start);
                hooks.forEach(Uninterruptibles::joinUninterruptibly);
                launcher.exit(BY_SIGNAL + number);
              });
    }
  }

  private synchronized boolean beginExit() {
    boolean isFirst = !exiting;
    exiting = true;
    return isFirst;
  }

  @Override
  public synchronized void addExitHook(Thread hook) {
    if (exiting) {
      throw new Gone();
    }
    hooks.add(hook);
  }

  @Override
  public synchronized boolean removeExitHook(Thread hook) {
    return !exiting && hooks.remove(hook);
  }

  @Override
  public boolean isGone() {
    return !begun || launcher.isClosed();
  }

  @Override
  public ProcessHandle handle() {
    return ProcessHandle.of(launcher.pid).orElseThrow(Gone::new);
  }

  @Override
  public Path proc() {
    return launcher.proc;
  }

  @Override
  public Path folder() {
    return folder;
  }

  @Override
  public boolean errorsGoToTerminal() {
    return onTerminal;
  }
}
