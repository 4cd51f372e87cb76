package dev.allot.cli.command.local;

import dev.allot.cli.command.ExitGuard;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.demo.Demo;
import dev.allot.cli.local.LocalPool;
import dev.allot.cli.local.PoolOptions;
import java.io.IOException;
import java.nio.file.Files;
import picocli.CommandLine.Command;

@Command(
    name = "demo",
    description = "Run two teams' work through a crash on a local pool, then audit it.")
public final class DemoCommand extends Subcommand {
  @Override
  public Integer call() throws IOException {
    LocalPool pool = LocalPool.create(Files.createTempDirectory("allot-demo"), PoolOptions.DEFAULT);
    try (var _ = new ExitGuard(pool::destroy)) {
      return new Demo(pool, out(), err()).run() ? OK : FAILED;
    } finally {
      pool.destroy();
    }
  }
}
