package dev.allot.exec.host;

import static dev.allot.exec.host.JanitorWatch.END_SIGNAL;
import static dev.allot.exec.linux.Linux.SIGSET_BYTES;
import static dev.allot.exec.linux.Linux.SIG_SETMASK;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.exec.linux.Architecture;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Kernel;
import dev.allot.exec.linux.Libc;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Proxy;
import dev.allot.exec.linux.Syscall;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * The process that cells are forked from. It ends with the peer, however that comes, and the kernel
 * then kills the cells. Its parent holds their lease meanwhile, inherits whatever is left, and
 * becomes the {@code Janitor}. Under a {@link Vigil}, all three wait while any run is held.
 */
public final class Zygote implements AutoCloseable {
  private static final int SIGNALS = 64;
  private static final long SIG_IGN = 1;
  static final int WAIT_FOR_CLONES = 0x40000000;

  /** A bit for each signal by which a machine's end begins. */
  private static final long ENDINGS =
      1L << (Linux.SIGKILL - 1)
          | 1L << (Linux.SIGHUP - 1)
          | 1L << (Linux.SIGINT - 1)
          | 1L << (Linux.SIGTERM - 1);

  private final Proxy proxy;
  private final long janitorPid;
  private final ExecutorService lifeline;
  private volatile boolean closed;
  private volatile @Nullable Long toldToEndAtNanos;
  private boolean stopping;

  private Zygote(Proxy proxy, long janitorPid, ExecutorService lifeline) {
    this.lifeline = lifeline;
    this.proxy = proxy;
    this.janitorPid = janitorPid;
  }

  /** Starts one to see what the host allows. It has no lease, and nothing cleans up after it. */
  public static Zygote startTrial() throws IOException {
    try (LeaseTimer endless = new LeaseTimer(false)) {
      return start(new JanitorWatch(endless, null, null, null, Path.of("/"), List.of()));
    }
  }

  public static Zygote start(JanitorWatch janitor) throws IOException {
    Architecture.requireSupported();
    // A killed peer keeps its descriptors while any thread is stuck on a disk. But the kernel tells
    // a child when the thread that started it ends, and this thread does nothing else.
    ExecutorService lifeline =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("lifeline").daemon().factory());
    Proxy first = startOn(lifeline);
    try {
      CallList list = new CallList();
      leavePeer(list, first.pid());
      Descriptor[] lease = janitor.addTakeLease(list);
      CallList.Label parent = new CallList.Label();
      CallList.Call fork = list.call(Syscall.CLONE, END_SIGNAL).require("fork").ifGreater(parent);
      janitor.addDropLease(list);
      // No cell may run with nobody to hold its lease.
      list.call(Syscall.PRCTL, Linux.PR_SET_PDEATHSIG, Linux.SIGKILL);
      list.call(Syscall.PRCTL, Linux.PR_SET_NAME, list.text("allot-zygote"));
      CallList.Call pid = list.call(Syscall.GETPID);
      list.end().then(CallList.Label.IDLE);
      list.mark(parent);
      becomeJanitor(list, fork, janitor);
      return new Zygote(first.succeededBy(first.run(list, lease).of(pid)), first.pid(), lifeline);
    } catch (IOException e) {
      Kernel.signal(first.pid(), Linux.SIGKILL);
      new Zygote(first, first.pid(), lifeline).close();
      throw e;
    }
  }

  private static Proxy startOn(ExecutorService thread) throws IOException {
    try {
      return Uninterruptibles.getUninterruptibly(
          thread.submit(() -> Proxy.start("allot-launcher")));
    } catch (ExecutionException e) {
      thread.shutdown();
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    }
  }

  /** Drops the peer's descriptors, terminal, folder and ways with signals. */
  private static void leavePeer(CallList list, long pid) throws IOException {
    for (Path open : Folders.list(Path.of("/proc/" + pid + "/fd"))) {
      int descriptor = Integer.parseInt(open.getFileName().toString());
      if (descriptor != CallList.CONNECTION) {
        list.call(Syscall.CLOSE, descriptor);
      }
    }
    list.call(Syscall.SETSID).require("setsid");
    list.call(Syscall.CHDIR, list.text("/")).require("chdir");
    list.call(Syscall.RT_SIGPROCMASK, SIG_SETMASK, list.words(-1), 0, SIGSET_BYTES);
    for (int signal = 1; signal <= SIGNALS; signal++) {
      // Ignoring the ends of children leaves no zombies.
      int action = list.words(signal == Linux.SIGCHLD ? SIG_IGN : 0, 0, 0, 0);
      list.call(Syscall.RT_SIGACTION, signal, action, 0, SIGSET_BYTES);
    }
    list.call(Syscall.PRCTL, Linux.PR_SET_PDEATHSIG, END_SIGNAL);
    list.call(Syscall.PRCTL, Linux.PR_SET_CHILD_SUBREAPER, 1).require("subreaper");
    list.call(Syscall.PRCTL, Linux.PR_SET_NAME, list.text("allot-janitor"));
  }

  private static void becomeJanitor(CallList list, CallList.Call fork, JanitorWatch janitor) {
    list.call(Syscall.CLOSE, CallList.CONNECTION);
    janitor.addHoldLease(list, fork);
    list.call(Syscall.KILL, 0, Linux.SIGKILL).argumentFrom(0, fork.result());
    list.call(Syscall.WAIT4, 0, 0, WAIT_FOR_CLONES).argumentFrom(0, fork.result());
    // Each further thread of the peer that ends sends it again.
    list.call(Syscall.RT_SIGACTION, END_SIGNAL, list.words(SIG_IGN, 0, 0, 0), 0, SIGSET_BYTES);
    janitor.addCleanUp(list);
  }

  public synchronized Proxy fork(int cloneFlags) throws IOException {
    if (stopping) {
      throw new IOException("it is stopping");
    }
    return proxy.fork(cloneFlags);
  }

  /** The zygote lasts while this is open anywhere. */
  public Descriptor connection() {
    return proxy.connection();
  }

  public synchronized void stopForking() {
    stopping = true;
  }

  /** Changes the zygote, and so the cells to come. */
  public synchronized void run(CallList list) throws IOException {
    var _ = proxy.run(list);
  }

  public synchronized boolean hasEnded() {
    return proxy.hasEnded();
  }

  /**
   * When it was last found to have been told to end, or to have ended. It blocks every signal, so
   * the kernel shows one as soon as it is sent.
   */
  public @Nullable Long toldToEndAtNanos() {
    if ((ProcessTree.pendingSignals(proxy.pid()) & ENDINGS) != 0) {
      toldToEndAtNanos = System.nanoTime();
      CallList list = new CallList();
      CallList.Label next = new CallList.Label();
      list.mark(next);
      list.call(Syscall.RT_SIGTIMEDWAIT, list.words(ENDINGS), 0, list.words(0, 0), SIGSET_BYTES)
          .ifGreater(next);
      list.end();
      try {
        run(list);
      } catch (IOException _) {
        // It has ended.
      }
    }
    return toldToEndAtNanos;
  }

  /** The processes whose cell's first process was killed before them. */
  public List<Long> strays() {
    return closed ? List.of() : ProcessTree.descendants(janitorPid, proxy.pid());
  }

  /** Every process of every cell. */
  public List<Long> offspring() {
    return ProcessTree.descendants(janitorPid).stream().filter(pid -> pid != proxy.pid()).toList();
  }

  /** For a peer that has cleaned up by itself. */
  public void dismissJanitor() {
    Kernel.signal(janitorPid, Linux.SIGKILL);
  }

  /** Call it once. It waits for the janitor. */
  @Override
  public synchronized void close() {
    closed = true;
    proxy.close();
    Libc.syscall(Syscall.WAIT4, janitorPid);
    lifeline.shutdown();
  }
}
