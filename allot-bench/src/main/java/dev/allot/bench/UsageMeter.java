package dev.allot.bench;

import com.google.common.math.Quantiles;
import dev.allot.cli.local.LocalPeer;
import dev.allot.workload.history.History;
import dev.allot.workload.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The peers' CPU time and memory, from /proc. Sample it often: a dead process leaves no figures.
 */
final class UsageMeter {
  private static final Pattern RESIDENT = Pattern.compile("VmRSS:\\s+(\\d+) kB");

  private final List<LocalPeer> peers;
  private final Map<ProcessHandle, Duration> cpuByProcess = new HashMap<>();
  private long cpuMsAtOpening;

  UsageMeter(List<LocalPeer> peers) {
    this.peers = peers;
  }

  void sample() {
    processes()
        .forEach(
            process ->
                process.info().totalCpuDuration().ifPresent(t -> cpuByProcess.put(process, t)));
  }

  void openWindow() {
    cpuMsAtOpening = cpuMs();
  }

  /** Empty if no peer is alive. */
  Optional<History.Usage> closeWindow() {
    long cpuMs = cpuMs() - cpuMsAtOpening;
    List<Double> rssMb = processes().flatMap(process -> residentMb(process).stream()).toList();
    if (rssMb.isEmpty()) {
      return Optional.empty();
    }
    var memory = new Report.Memory(Quantiles.median().compute(rssMb), Collections.max(rssMb));
    return Optional.of(new History.Usage((double) cpuMs, memory));
  }

  private long cpuMs() {
    sample();
    return cpuByProcess.values().stream().mapToLong(Duration::toMillis).sum();
  }

  private Stream<ProcessHandle> processes() {
    return peers.stream().flatMap(peer -> peer.process().stream());
  }

  private static Optional<Double> residentMb(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc", Long.toString(process.pid()), "status"));
      return RESIDENT
          .matcher(status)
          .results()
          .findFirst()
          .map(kb -> Long.parseLong(kb.group(1)) * 1024 / 1e6);
    } catch (IOException gone) {
      return Optional.empty();
    }
  }
}
