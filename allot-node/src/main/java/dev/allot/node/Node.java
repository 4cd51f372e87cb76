package dev.allot.node;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Environment;
import dev.allot.env.Notifier;
import dev.allot.env.PeerConfig;
import dev.allot.env.Release;
import dev.allot.env.Runner;
import dev.allot.exec.ProcessRunner;
import dev.allot.exec.image.PeerImages;
import dev.allot.exec.isolation.Gpus;
import dev.allot.log.Log;
import dev.allot.node.api.Metrics;
import dev.allot.node.disk.DataFolder;
import dev.allot.node.disk.FolderWatch;
import dev.allot.node.disk.RocksStore;
import dev.allot.node.disk.StateFiles;
import dev.allot.node.log.LogWriter;
import dev.allot.node.log.ProcessTrace;
import dev.allot.node.loop.NettyLoop;
import dev.allot.node.net.TlsNetwork;
import dev.allot.node.stream.ExecSession;
import dev.allot.node.stream.MemberDoor;
import dev.allot.node.stream.RankLink;
import dev.allot.node.tls.PeerTls;
import dev.allot.peer.Peer;
import dev.allot.peer.Wire;
import dev.allot.view.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One peer as a process: the protocol, with real sockets, disk and task processes around it. */
public final class Node implements AutoCloseable {
  /** EX_SOFTWARE. A supervisor should start the peer again. */
  private static final int EXIT_BROKEN = 70;

  /** EX_IOERR. */
  private static final int EXIT_FOLDER_LOST = 74;

  /** EX_TEMPFAIL. It was stopped in the middle of a drain, so its machine must not be wiped. */
  private static final int EXIT_NOT_DRAINED = 75;

  /** It has stopped in order to be started again. */
  private static final int EXIT_RESTART = 76;

  /** After SIGTERM. A worker's start can wait for its pool without end. */
  private static final long START_AWAITED_S = 10;

  private static final LogWriter STANDARD_ERROR = new LogWriter(System.err::println);

  private final Log log;
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final Departure departure;
  private Runnable expectEnd = () -> {};
  private Runnable leaveRuns = () -> {};

  /** Runs a peer until it has left the pool, after a drain or SIGTERM. */
  public static void run(NodeConfig config) throws IOException {
    run(config, UnaryOperator.identity());
  }

  /** The same, for a benchmark that puts faults between the protocol and its world. */
  public static void run(NodeConfig config, UnaryOperator<Environment> faults) throws IOException {
    var log = new Log(STANDARD_ERROR);
    Consumer<Throwable> crash = failure -> crash(log, failure);
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> crash.accept(failure));
    var closed = new CompletableFuture<Void>();
    var started = new CompletableFuture<@Nullable Node>();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> onSignal(started, config, closed)));
    boolean restarting;
    try (var node = new Node(config, faults, log, crash)) {
      started.complete(node);
      node.departure.await();
      node.departure.requireWelcome();
      restarting = node.departure.restarting();
    } finally {
      STANDARD_ERROR.flush();
      closed.complete(null);
      started.complete(null);
    }
    if (restarting) {
      Runtime.getRuntime().halt(EXIT_RESTART);
    }
  }

  /** State that may be wrong must not be acted on, so nothing but the log is flushed or closed. */
  private static void crash(Log log, Throwable failure) {
    try {
      if (failure instanceof FolderWatch.Lost) {
        log.say("the peer stops, as " + failure.getMessage());
        STANDARD_ERROR.flush();
        Runtime.getRuntime().halt(EXIT_FOLDER_LOST);
      }
      log.bug("the peer stops on an internal error, and is safe to start again", failure);
      STANDARD_ERROR.flush();
    } finally {
      Runtime.getRuntime().halt(EXIT_BROKEN);
    }
  }

  /** Starts the peer. If that fails, all that was opened is closed again. */
  Node(NodeConfig config, UnaryOperator<Environment> faults, Log log, Consumer<Throwable> crash)
      throws IOException {
    this.log = log;
    try {
      departure = start(config, faults, crash);
    } catch (IOException | RuntimeException e) {
      leaveRuns.run();
      close();
      throw e;
    }
  }

  private Departure start(
      NodeConfig config, UnaryOperator<Environment> faults, Consumer<Throwable> crash)
      throws IOException {
    config.checkAddresses();
    String machine = machineName();
    NodeConfig.Joining joining = config.joining();
    Front keyHolder =
        joining == null
            ? new KeyHolder(own(new KeyFile(config.key(), log)), HttpEndpoint.of(config, machine))
            : null;
    DataFolder data = own(DataFolder.open(config.data(), log));
    own(new FolderWatch(data, crash));
    config.checkHiddenPaths();
    NettyLoop loop = own(new NettyLoop(crash));
    ProcessRunner runner = own(ProcessRunner.open(config.execConfig(), loop, log));
    expectEnd = runner::expectEnd;
    KeptTasks.requireFit(config, runner.findRuns());
    List<Path> imagesInUse = runner.keepRuns();
    // A start that fails, as for a port that is still taken, must leave them to the next.
    leaveRuns = runner.hasRecovered() ? runner::leaveRuns : leaveRuns;
    TokenWorker.forgetUnlessJoining(config);
    Front front =
        keyHolder != null
            ? keyHolder
            : TokenWorker.join(
                config, requireNonNull(joining), runner.hasRecovered(), this::own, log);
    PeerConfig peerConfig = front.peerConfig(config, machine);
    var network =
        own(
            new TlsNetwork(
                loop,
                Wire.CODEC,
                new PeerTls(front.keyring()),
                config.listen(),
                peerConfig.listen(),
                log));
    RocksStore store = own(new RocksStore(data.store(), loop, log));
    StateFiles state = own(new StateFiles(data.state(), loop, log));
    runner.useImages(
        own(
            new PeerImages(
                config.images(),
                config.execConfig().folder().resolve("images"),
                imagesInUse,
                log)));
    if (config.healthCheck() != null) {
      runner.useHealthCheck(config.healthCheck());
    }
    List<String> gpus = config.devices().get(Runner.Launch.GPU);
    if (gpus != null) {
      runner.checkGpus(gpus, Gpus.filesOf(gpus));
    }
    ProcessTrace trace = own(new ProcessTrace(loop, log, config.recordRuns()));
    // The protocol stops before anything that it uses is closed.
    own(loop::stopActions);
    store.prepare();

    var random = new SplittableRandom(new SecureRandom().nextLong());

    Notifier notifier =
        config.notifyProgram() == null
            ? null
            : new NotifyProgram(config.notifyProgram(), loop, log);
    var world =
        new Environment(
            loop, network, store, state, runner, random, trace, front.sealer(), notifier);
    network
        .streams()
        .serveWith(
            channel ->
                ExecSession.serve(
                    channel, (ticket, _, listener) -> runner.enter(ticket, null, listener)));
    var level = new AtomicInteger(Release.OWN.highestLevel());
    network
        .streams()
        .serveMembersWith(
            channel ->
                MemberDoor.serve(channel, level.get(), runner::memberTickets, runner::enter));
    runner.startFarRanksBy(RankLink.over(network.streams()::dialMember, level::get));
    network.listen();
    Peer peer =
        CompletableFuture.supplyAsync(
                () -> startPeer(peerConfig, faults.apply(world), network), loop)
            .join();
    var snapshot = new PeerSnapshot(peer, state, log);
    var taskUserCheck = new TaskUserCheck(config.taskUsers().subtrees(), log);
    Runnable endOfTurn =
        () -> {
          snapshot.refresh();
          View view = peer.view();
          taskUserCheck.viewIs(view);
          if (view != null) {
            level.set(view.level());
          }
        };
    loop.execute(() -> loop.closeEveryTurnWith(endOfTurn));
    loop.execute(() -> HeapTrimmer.start(loop));
    var leaving = new Departure(peer, loop, config.grace(), log);
    front.serve(
        new Front.Started(
            config,
            loop,
            network,
            runner,
            peer,
            snapshot,
            leaving,
            metricsOf(network),
            this::own,
            log));
    if (peerConfig.slots() > 0) {
      runner.prepare();
    }
    return leaving;
  }

  /** The host name, with no look-up that could block. */
  public static String machineName() throws IOException {
    return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
  }

  private static Peer startPeer(PeerConfig config, Environment world, TlsNetwork network) {
    var peer = new Peer(config, world);
    network.start(peer);
    peer.start();
    return peer;
  }

  private static Metrics metricsOf(TlsNetwork network) {
    var metrics = new Metrics();
    metrics.addGauge("allot_links", "Connections to other peers.", network::connectionCount);
    metrics.addCounter("allot_sent_bytes", "Bytes of messages to peers.", network::sentBytes);
    metrics.addCounter(
        "allot_dropped_messages", "Messages that a full queue dropped.", network::droppedMessages);
    return metrics;
  }

  private <T extends AutoCloseable> T own(T resource) {
    opened.push(resource);
    return resource;
  }

  Departure departure() {
    return departure;
  }

  /** The JVM would exit with the signal's number, but a peer that left as asked has succeeded. */
  private static void onSignal(
      CompletableFuture<@Nullable Node> started,
      NodeConfig config,
      CompletableFuture<Void> closed) {
    // Only a peer that has started can end the tasks that its predecessor left.
    Node node = started.completeOnTimeout(null, START_AWAITED_S, TimeUnit.SECONDS).join();
    if (node != null && !closed.isDone()) {
      node.expectEnd.run();
      node.departure.within(config.grace());
      closed.join();
      Runtime.getRuntime().halt(node.departure.await() ? 0 : EXIT_NOT_DRAINED);
    }
  }

  @Override
  public void close() {
    while (!opened.isEmpty()) {
      try {
        opened.pop().close();
      } catch (Exception e) {
        log.bug("could not shut down cleanly", e);
      }
    }
  }
}
