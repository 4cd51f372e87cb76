package dev.allot.lab;

import dev.allot.bench.SavedRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench-judge",
    hidden = true,
    description = "Judge a run of `allot bench --url`, once the peers' records are gathered.")
public final class BenchJudgeCommand extends WorkloadCommand {
  @Parameters(index = "0", paramLabel = "HISTORY", description = "The file that the bench saved.")
  Path history;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "RECORDS",
      description = "The peers' --record-runs files, plain or .gz, or folders of them.")
  List<Path> records;

  @Override
  public Integer call() throws IOException {
    return print(SavedRun.read(history).judge(records));
  }
}
