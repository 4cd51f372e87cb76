package dev.allot.cli.command.operate;

import dev.allot.cli.command.Subcommand;
import dev.allot.node.PoolKey;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "cert",
    description = "Print the pool's certificate, which clients trust through ALLOT_CA.")
public final class CertCommand extends Subcommand {
  @Option(names = "--key", paramLabel = "FILE", required = true, description = "The pool key.")
  Path key;

  @Override
  public Integer call() throws IOException {
    out().print(PoolKey.load(key).certificatePem());
    return OK;
  }
}
