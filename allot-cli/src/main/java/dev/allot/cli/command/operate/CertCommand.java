package dev.allot.cli.command.operate;

import dev.allot.cli.command.Subcommand;
import dev.allot.cli.input.HostSyntax;
import dev.allot.node.PoolKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "cert",
    description = "Print the pool's certificate, which clients trust through ALLOT_CA.")
public final class CertCommand extends Subcommand {
  @Option(names = "--key", paramLabel = "FILE", required = true, description = "The pool key.")
  Path key;

  @Option(
      names = "--domain",
      paramLabel = "DOMAIN",
      split = ",",
      converter = HostSyntax.Domains.class,
      description = "Make it good only for this host or domain. Give a browser no other kind.")
  List<String> domains = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    PoolKey pool = PoolKey.load(key);
    out().print(domains.isEmpty() ? pool.certificatePem() : pool.certificatePem(domains));
    return OK;
  }
}
