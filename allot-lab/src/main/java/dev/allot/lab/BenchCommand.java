package dev.allot.lab;

import dev.allot.bench.ForeignBench;
import dev.allot.bench.LocalBench;
import dev.allot.bench.SavedRun;
import dev.allot.bench.fault.Firewall;
import dev.allot.cli.command.ConnectionOptions;
import dev.allot.cli.command.ExitGuard;
import dev.allot.cli.input.UserFiles;
import dev.allot.cli.output.StatusLine;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import dev.allot.workload.format.Workload;
import dev.allot.workload.report.Report;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "bench",
    hidden = true,
    description = "Run a workload file on real peer processes, and check the promises.")
public final class BenchCommand extends WorkloadCommand {
  @Mixin final SeededWorkload source = new SeededWorkload();

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Keep the peers' logs, data and run records in this new folder.")
  @Nullable Path dir;

  @Option(
      names = "--peer-jvm-flag",
      paramLabel = "FLAG",
      description = "One more JVM flag for every peer.")
  List<String> jvmFlags = new ArrayList<>();

  @Option(
      names = "--url",
      paramLabel = "URL,...",
      description = "Load these running peers, and start none. Needs --history.")
  @Nullable String urls;

  @Option(names = "--url-file", paramLabel = "FILE", description = "The same, one URL a line.")
  @Nullable Path urlFile;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Where to save what the load saw of running peers, for `allot bench-judge`.")
  @Nullable Path history;

  @Option(
      names = "--key",
      paramLabel = "FILE",
      description = "The running pool's key, in place of ALLOT_TOKEN and ALLOT_CA.")
  @Nullable Path key;

  @Option(
      names = "--set-lanes",
      description = "Replace the running pool's lanes with the workload's.")
  boolean setLanes;

  @Override
  public Integer call() throws IOException {
    Workload workload = source.read();

    if (urls != null || urlFile != null) {
      return loadRunningPool(workload);
    }
    if (history != null || key != null || setLanes) {
      throw usage("--history, --key and --set-lanes go with --url or --url-file");
    }
    if (LocalBench.needsOwnNetwork(workload) && !Firewall.inOwnNamespace()) {
      return Firewall.runInOwnNamespace(ownCommandLine());
    }
    Report report;
    try (var bench = new LocalBench(workload, dir, jvmFlags);
        var _ = new ExitGuard(bench::close);
        var status = new StatusLine(err())) {
      report = bench.run(status::show);
    }
    return print(report);
  }

  private int loadRunningPool(Workload workload) throws IOException {
    if (history == null
        || dir != null
        || !jvmFlags.isEmpty()
        || (urls != null && urlFile != null)) {
      throw usage(
          "give --history and one of --url and --url-file, with no --dir or --peer-jvm-flag");
    }
    ConnectionOptions connection = new ConnectionOptions();
    connection.url =
        urlFile == null ? urls : UserFiles.readText(urlFile).replaceAll("[\\s\\uFEFF]+", ",");
    AllotClient client = connection.open(host(), key);
    // A history that cannot be written should be found out before the run, not after it.
    Files.newOutputStream(history, StandardOpenOption.CREATE, StandardOpenOption.APPEND).close();
    SavedRun saved;
    try (var status = new StatusLine(err())) {
      saved = ForeignBench.run(workload, client, setLanes, status::show);
    }
    saved.write(history);
    saved.history().failures().forEach(why -> err().println("allot: " + Text.printableLines(why)));
    err()
        .println(
            "Gather the peers' --record-runs files, then: allot bench-judge "
                + history
                + " FILE...");
    return saved.history().failures().isEmpty() ? OK : FAILED;
  }

  private List<String> ownCommandLine() {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.add(spec.root().userObject().getClass().getName());
    command.addAll(spec.root().commandLine().getParseResult().originalArgs());
    return command;
  }
}
