package dev.allot.lab;

import dev.allot.api.ApiException;
import dev.allot.lane.LaneTree;
import dev.allot.workload.format.Workload;
import dev.allot.workload.format.WorkloadFile;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that name a workload. */
final class SeededWorkload {
  @Parameters(paramLabel = "FILE", description = "The workload.")
  Path file;

  @Option(names = "--seed", paramLabel = "N", description = "Use this seed, not the file's.")
  @Nullable Long seed;

  Workload read() {
    Workload workload = read(file);
    return seed == null ? workload : workload.withSeed(seed);
  }

  /** Also applies the pool's rules for lanes, which the file's format does not know. */
  static Workload read(Path file) {
    Workload workload = WorkloadFile.read(file);
    try {
      LaneTree.validate(workload.initialLanes());
    } catch (ApiException e) {
      throw ApiException.invalid(file + ": lanes: " + e.getMessage());
    }
    return workload;
  }
}
