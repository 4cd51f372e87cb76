package dev.allot.cli.command;

import static java.util.Objects.requireNonNullElse;

import dev.allot.cli.input.UserFiles;
import dev.allot.cli.local.LocalPool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where the pools of {@code allot up} live, and which of them client commands use. */
public final class LocalPools {
  private final Path stateDir;
  private @Nullable LocalPool current;

  public LocalPools(CommandHost host) {
    stateDir = host.stateHome().resolve("allot");
  }

  /** A pool has a folder of its own inside {@code --dir}, as tasks must not see into it. */
  public Path folderIn(@Nullable Path dir) {
    return UserFiles.located(requireNonNullElse(dir, stateDir)).normalize().resolve("pool");
  }

  /** The pool that was started last, if it still exists. */
  public Optional<LocalPool> current() {
    if (current == null) {
      Path folder =
          Stream.of(pointer(), folderIn(null)).filter(LocalPool::existsIn).findFirst().orElse(null);
      current = folder == null ? null : LocalPool.open(realPath(folder));
    }
    return Optional.ofNullable(current);
  }

  public void makeCurrent(LocalPool pool) throws IOException {
    Files.createDirectories(stateDir);
    Files.deleteIfExists(pointer());
    Files.createSymbolicLink(pointer(), pool.dir());
  }

  public void forgetIfGone() throws IOException {
    if (!LocalPool.existsIn(pointer())) {
      Files.deleteIfExists(pointer());
    }
  }

  private Path pointer() {
    return stateDir.resolve("current");
  }

  private static Path realPath(Path folder) {
    try {
      return folder.toRealPath();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
