package dev.allot.cli.command.operate;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.net.HostAndPort;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.input.DeviceOption;
import dev.allot.cli.input.HostSyntax;
import dev.allot.cli.input.Sizes;
import dev.allot.env.Address;
import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.config.TaskLimits;
import dev.allot.node.MisconfiguredException;
import dev.allot.node.Node;
import dev.allot.node.NodeConfig;
import dev.allot.view.Zones;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "peer",
    description = "Run one peer, in the foreground. The same line starts and restarts it.")
public class PeerCommand extends Subcommand {
  private static final String ADDRESS = "HOST:PORT";

  @Option(
      names = "--key",
      paramLabel = "FILE",
      description = "The pool key. Every stable peer needs it.")
  @Nullable Path key;

  @Option(
      names = "--join-token",
      paramLabel = "FILE",
      description =
          "In place of --key for a worker: a token from `allot token create NAME --worker`.")
  @Nullable Path joinToken;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description = "With --join-token: the pool's certificate, from `allot cert`.")
  @Nullable Path ca;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      required = true,
      description = "The folder for all that the peer keeps.")
  Path data;

  @Option(
      names = "--node-id",
      paramLabel = "NAME",
      description =
          "A name that no other peer has, and that follows --data to any machine. Default: one for this machine and path.")
  @Nullable String nodeName;

  @Option(
      names = "--listen",
      paramLabel = ADDRESS,
      required = true,
      converter = Addresses.class,
      description = "Where it listens for peers.")
  Address listen;

  @Option(
      names = "--advertise",
      paramLabel = ADDRESS,
      converter = Addresses.class,
      description = "What other peers dial. Default: --listen.")
  @Nullable Address advertise;

  @Option(
      names = "--http",
      paramLabel = ADDRESS,
      converter = Addresses.class,
      description =
          "Where it serves clients: HTTP on loopback, HTTPS elsewhere. A worker serves only probes and metrics. With --join-token it is optional, and always HTTP.")
  @Nullable Address http;

  @Option(
      names = "--http-name",
      paramLabel = "HOST",
      split = ",",
      converter = HostSyntax.class,
      description =
          "Another name or address by which clients reach it, for its certificate. The first stands in its URL.")
  List<String> httpNames = new ArrayList<>();

  @Option(
      names = "--join",
      paramLabel = ADDRESS,
      required = true,
      split = ",",
      converter = Addresses.class,
      description = "The --listen of some peers, perhaps its own too.")
  List<Address> join;

  @Option(
      names = "--slots",
      paramLabel = "N",
      description = "Tasks that it runs at once. Default: its cores.")
  @Nullable Integer slots;

  @Option(
      names = "--label",
      paramLabel = "LABEL",
      split = ",",
      description = "Something that tasks may need, such as ssd.")
  List<String> labels = new ArrayList<>();

  @Option(
      names = "--device",
      paramLabel = "KIND=NAMES",
      description = "Its devices of one kind, as in gpu=0,1. No two tasks share one.")
  List<String> devices = new ArrayList<>();

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description =
          "Its zone, or a path such as building/rack. Copies and votes spread over zones, by the outer level first.")
  String zone = "";

  @Option(
      names = "--worker-only",
      description = "Only run tasks, and hold no shard and no vote. For machines that may vanish.")
  boolean workerOnly;

  @Option(
      names = "--grace",
      paramLabel = "TIME",
      description =
          "How long it may take to stop at SIGTERM. Its tasks are stopped toward the end. Default: 60s.")
  Duration grace = Duration.ofSeconds(60);

  @Option(
      names = "--hide",
      paramLabel = "PATH",
      description = "Something else that tasks must not read, besides --key and --data.")
  List<Path> hide = new ArrayList<>();

  @Option(
      names = "--no-isolation",
      description = "Let tasks see and signal all that their user can. Only for trusted teams.")
  boolean noIsolation;

  @Option(
      names = "--task-user",
      paramLabel = "[LANE=]NAME",
      description =
          "The account of all tasks, or of those under LANE, if the peer is root. Default: an identity for each lane.")
  List<String> taskUsers = new ArrayList<>();

  @Option(
      names = "--allow-account",
      paramLabel = "NAME",
      split = ",",
      description = "An account that a token or the lane file may name, or @GROUP for its members.")
  List<String> allowedAccounts = new ArrayList<>();

  /** How `allot up` says that the admin is the person who started this peer. */
  @Option(names = "--owner-home", hidden = true)
  @Nullable Path ownerHome;

  @Option(
      names = "--task-memory",
      paramLabel = "SIZE",
      converter = Sizes.class,
      description = "The memory for all tasks together. Default: most of the machine's.")
  @Nullable Integer taskMemoryMb;

  @Option(
      names = "--slot-scratch",
      paramLabel = "SIZE",
      converter = Sizes.class,
      description = "A task's scratch space for each slot. Default: any, while the disk has room.")
  @Nullable Integer slotScratchMb;

  @Option(
      names = "--slot-processes",
      paramLabel = "N",
      description = "A task's processes and threads for each slot. Default: up to 4096.")
  @Nullable Integer slotProcesses;

  @Option(
      names = "--health-check",
      paramLabel = "PROGRAM",
      description = "The path of a program. While it fails or hangs, the peer takes no task.")
  @Nullable Path healthCheck;

  @Mixin final FileStoreOptions fileStore = new FileStoreOptions();

  @Mixin final ImageOptions images = new ImageOptions();

  @Option(
      names = "--notify-program",
      paramLabel = "PROGRAM",
      description =
          "Sends jobs' notices, as `PROGRAM -s SUBJECT TARGET`. Give it to every stable peer.")
  @Nullable Path notifyProgram;

  @Option(
      names = "--record-runs",
      paramLabel = "FILE",
      description = "Append each run's start and end, for benchmarks.")
  @Nullable Path recordRuns;

  @Override
  public Integer call() throws IOException {
    NodeConfig config;
    // A supervisor tells a mistake, which no restart mends, by the exit status.
    try {
      config = config();
    } catch (IllegalArgumentException e) {
      throw usage(String.valueOf(e.getMessage()));
    }
    try {
      run(config);
    } catch (MisconfiguredException e) {
      throw usage(String.valueOf(e.getMessage()));
    }
    return OK;
  }

  public void run(NodeConfig config) throws IOException {
    Node.run(config);
  }

  private NodeConfig.@Nullable Joining joining() {
    if ((key == null) == (joinToken == null)) {
      throw usage("give either --key, or for a worker --join-token");
    }
    if ((joinToken == null) != (ca == null)) {
      throw usage("--join-token and --ca need each other");
    }
    if (ca == null) {
      if (http == null) {
        throw usage("--key needs --http");
      }
      return null;
    }
    if (!workerOnly) {
      throw usage("--join-token needs --worker-only, as a stable peer needs the pool key");
    }
    if (fileStore.store != null || fileStore.credentials != null) {
      throw usage(
          "--join-token goes with no --file-store: such a worker gets its tasks' files through the stable peers");
    }
    if (nodeName != null || !httpNames.isEmpty()) {
      throw usage(
          "--join-token goes with neither --node-id nor --http-name: such a worker is known by its certificate, and serves no API");
    }
    return new NodeConfig.Joining(ca, fileStore.cacheBytes());
  }

  /** It is no error of usage, after which systemd gives up, as its mount may only be late. */
  private static void requireProgram(String option, @Nullable Path program) {
    if (program != null && !(Files.isRegularFile(program) && Files.isExecutable(program))) {
      throw new CommandException(
          option + ": " + program + " is not the path of a program that can run");
    }
  }

  private NodeConfig config() throws IOException {
    NodeConfig.Joining joining = joining();
    int slotCount = slots == null ? Runtime.getRuntime().availableProcessors() : slots;
    if (slotCount < 0) {
      throw usage("--slots must not be negative");
    }
    if (nodeName != null && nodeName.isBlank()) {
      throw usage("--node-id must not be empty");
    }
    for (Path part = data; part != null; part = part.getParent()) {
      if (Files.exists(part) && !Files.isDirectory(part)) {
        throw usage("--data: " + part + " is not a folder");
      }
    }
    requireProgram("--notify-program", notifyProgram);
    if (recordRuns != null && !Files.isDirectory(recordRuns.toAbsolutePath().resolveSibling("."))) {
      throw usage("--record-runs: there is no folder for " + recordRuns);
    }
    requireProgram("--health-check", healthCheck);
    return new NodeConfig(
        requireNonNull(key != null ? key : joinToken),
        data,
        nodeName,
        host().stateHome().resolve("allot-node-id"),
        listen,
        advertise,
        requireNonNullElse(http, new Address(listen.host(), 0)),
        httpNames,
        join,
        slotCount,
        labels,
        DeviceOption.names(devices),
        Zones.tidy(zone),
        workerOnly,
        grace,
        Stream.concat(hide.stream(), Stream.ofNullable(fileStore.credentials)).toList(),
        !noIsolation,
        TaskUsers.parse(taskUsers, allowedAccounts, ownerHome),
        new TaskLimits(taskMemoryMb, slotScratchMb, slotProcesses),
        healthCheck,
        recordRuns,
        fileStore.config(),
        images.config(),
        notifyProgram,
        joining);
  }

  public static final class Addresses implements ITypeConverter<Address> {
    @Override
    public Address convert(String text) {
      try {
        var parsed = HostAndPort.fromString(text.strip()).requireBracketsForIPv6();
        if (parsed.hasPort() && parsed.getPort() > 0 && HostSyntax.isValid(parsed.getHost())) {
          return new Address(parsed.getHost(), parsed.getPort());
        }
      } catch (IllegalArgumentException e) {
        // Reported below, in the same words as a missing port.
      }
      throw new TypeConversionException(
          "'" + text + "' is not HOST:PORT, with a port from 1 to 65535");
    }
  }
}
