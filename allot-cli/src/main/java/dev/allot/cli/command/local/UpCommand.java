package dev.allot.cli.command.local;

import dev.allot.api.Lanes;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.command.ExitGuard;
import dev.allot.cli.command.LocalPools;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.input.LaneFile;
import dev.allot.cli.local.LocalPeer;
import dev.allot.cli.local.LocalPool;
import dev.allot.cli.local.PeerSpec;
import dev.allot.cli.local.PoolOptions;
import dev.allot.cli.local.Program;
import dev.allot.cli.output.LaneShares;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import dev.allot.client.ClientConfig;
import dev.allot.exec.isolation.Isolation;
import dev.allot.node.disk.DataFolder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "up", description = "Start a pool on this machine, one process a peer.")
public final class UpCommand extends Subcommand {
  private static final int MAX_PEERS = 1_000;
  private static final String NO_ISOLATION = "--no-isolation";

  /** The tree of the examples in the docs. */
  private static final Lanes DEFAULT_LANES =
      new Lanes(
          Map.of(
              "interactive", Lanes.Node.of(3),
              "batch", Lanes.Node.of(1)));

  @Option(names = "--peers", paramLabel = "N", description = "Peers, 3 or more. Default: 5.")
  int peers = 5;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Worker-only peers besides those. A pool that exists grows to so many.")
  int workers;

  @Option(names = "--slots", paramLabel = "N", description = "Slots of each peer. Default: 4.")
  int slots = 4;

  @Option(
      names = "--lanes",
      paramLabel = "FILE",
      description = "The weight tree. Default: interactive and batch at 3:1.")
  @Nullable Path lanesFile;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Keep the pool in DIR/pool. Default: ~/.local/state/allot.")
  @Nullable Path dir;

  @Parameters(
      paramLabel = "PEER_OPTION",
      description =
          "After `--`: more options for every peer, such as --label gpu. Only the first gets a --device.")
  List<String> peerArguments = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    if (workers < 0 || workers > MAX_PEERS) {
      throw usage("--workers must be from 0 to " + MAX_PEERS);
    }
    if (peerArguments.contains(PeerSpec.WORKER_ONLY)) {
      throw usage("a pool cannot be all worker-only; add such peers with --workers N");
    }
    var pools = new LocalPools(host());
    Path folder = pools.folderIn(dir);
    LocalPool pool = LocalPool.existsIn(folder) ? resume(LocalPool.open(folder)) : found(folder);
    pools.makeCurrent(pool);
    addWorkers(pool);

    var client = new AllotClient(new ClientConfig(pool.stableUrls(), pool.token()));
    String lane = LaneShares.leaves(client.lanes()).getFirst();
    err().println(Text.count(pool.peers().size(), "peer") + " are up, in " + folder + ". Try:");
    err().println("  allot submit --lane " + lane + " --wait -- echo hello");
    err().println("With its admin token, tasks can use your files as you can.");
    err().println("`allot down` removes the pool. Programs other than allot need:");
    out()
        .println(
            "export ALLOT_URL="
                + pool.stableUrls().stream().map(URI::toString).collect(Collectors.joining(",")));
    out().println("export ALLOT_TOKEN=" + pool.token());
    return OK;
  }

  /** They have as many slots as the pool's other peers. */
  private void addWorkers(LocalPool pool) {
    int missing = workers - (pool.peers().size() - pool.stableUrls().size());
    var worker = new PeerSpec(pool.peer(0).slots(), List.of(), null, List.of(PeerSpec.WORKER_ONLY));
    pool.grow(Collections.nCopies(Math.max(0, missing), worker));
  }

  private LocalPool found(Path folder) throws IOException {
    if (peers > MAX_PEERS || peers < LocalPool.FOUNDERS) {
      throw usage(
          "--peers must be from "
              + LocalPool.FOUNDERS
              + " to "
              + MAX_PEERS
              + ", as each task is stored on 3");
    }
    if (slots < 0) {
      throw usage("--slots must not be negative");
    }
    Lanes lanes = lanesFile == null ? DEFAULT_LANES : LaneFile.read(lanesFile, err());
    if (!peerArguments.contains(NO_ISOLATION)) {
      warnIfCommandsWillBeRefused();
    }
    var given = new DeviceArguments();
    new CommandLine(given)
        .setUnmatchedOptionsArePositionalParams(true)
        .setExpandAtFiles(false)
        .parseArgs(peerArguments.toArray(String[]::new));
    List<PeerSpec> specs = specsWith(given.devices);
    List<String> arguments = new ArrayList<>(given.others);
    arguments.add("--owner-home=" + host().home());
    LocalPool pool =
        LocalPool.create(
            folder, new PoolOptions(Program.flagsIfCrowded(specs.size()), arguments, true));
    try (var _ = new ExitGuard(pool::destroy)) {
      pool.found(lanes, specs);
      return pool;
    } catch (RuntimeException e) {
      pool.destroy();
      throw e;
    }
  }

  /** The peers' options, with the machine's devices set apart. */
  private static final class DeviceArguments {
    @Option(names = "--device")
    List<String> devices = new ArrayList<>();

    @Parameters List<String> others = new ArrayList<>();
  }

  /** One peer gets all devices. Each would hand out the same, and a task may need several. */
  private List<PeerSpec> specsWith(List<String> devices) {
    List<PeerSpec> specs = new ArrayList<>(Collections.nCopies(peers, PeerSpec.withSlots(slots)));
    List<String> arguments = devices.stream().map(device -> "--device=" + device).toList();
    specs.set(0, new PeerSpec(slots, List.of(), null, arguments));
    return specs;
  }

  private void warnIfCommandsWillBeRefused() {
    try {
      var _ = Isolation.best();
    } catch (IOException e) {
      err().println("This host will run --sleep tasks and refuse commands, as " + e.getMessage());
      err().println("For that: allot down; allot up -- " + NO_ISOLATION);
    }
  }

  /** Starts the peers that are down, as after a reboot, on their own data. */
  private LocalPool resume(LocalPool pool) throws IOException {
    boolean reshaped =
        !peerArguments.isEmpty()
            || Stream.of("--peers", "--slots", "--lanes")
                .anyMatch(spec.commandLine().getParseResult()::hasMatchedOption);
    if (reshaped || pool.token().isEmpty()) {
      throw new CommandException(
          pool.dir()
              + " holds a pool already; `allot down` removes it, and `allot up` with no settings restarts it");
    }
    for (LocalPeer peer : pool.peers()) {
      if (peer.isDisplaced()) {
        throw new CommandException(
            "another pool answers at %s. If %s is a copy, stop the original first"
                .formatted(peer.url(), pool.dir()));
      }
      if (peer.isAlive() && DataFolder.hasAnotherFormat(peer.dataDir())) {
        String pids =
            pool.peers().stream()
                .flatMap(each -> each.process().stream())
                .map(process -> Long.toString(process.pid()))
                .collect(Collectors.joining(" "));
        throw new CommandException(
            "the pool in %s runs another release. To restart it with its data, run `kill %s`, and `allot up` again once they have exited"
                .formatted(pool.dir(), pids));
      }
    }
    pool.peers().stream().filter(peer -> !peer.isAlive()).forEach(LocalPeer::start);
    pool.peers().forEach(LocalPeer::awaitReady);
    return pool;
  }
}
