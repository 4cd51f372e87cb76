package dev.allot.cli.command.operate;

import dev.allot.cli.command.Subcommand;
import dev.allot.node.PoolKey;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "keygen", description = "Write a new pool key, readable by its owner only.")
public final class KeygenCommand extends Subcommand {
  @Parameters(
      paramLabel = "FILE",
      description = "Where to write it. An existing file is never replaced.")
  Path file;

  @Override
  public Integer call() throws IOException {
    PoolKey.generate(file);
    return OK;
  }
}
