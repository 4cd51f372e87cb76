package dev.allot.cli.command.local;

import dev.allot.cli.command.LocalPools;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.local.LocalPool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "down",
    description = "Stop the pool of `allot up`, and delete its tasks and files.")
public final class DownCommand extends Subcommand {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "The --dir of `allot up`, or the folder that it printed. Default: the pool started last.")
  @Nullable Path dir;

  @Override
  public Integer call() throws IOException {
    var pools = new LocalPools(host());
    Optional<LocalPool> pool =
        dir == null
            ? pools.current()
            : Stream.of(pools.folderIn(dir), dir)
                .filter(LocalPool::existsIn)
                .findFirst()
                .map(LocalPool::open);
    pool.ifPresent(LocalPool::destroy);
    pools.forgetIfGone();
    err()
        .println(
            pool.map(gone -> "Stopped and removed the pool in " + gone.dir() + ".")
                .orElse("No local pool is up."));
    return OK;
  }
}
