package dev.allot.exec.account;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Sender;
import dev.allot.env.Runner;
import dev.allot.exec.host.Stamp;
import dev.allot.exec.linux.FileStatus;
import dev.allot.exec.mount.HiddenPaths;
import dev.allot.exec.mount.Script;
import dev.allot.spec.BindMount;
import dev.allot.spec.ProcessSpec;
import dev.allot.task.LaunchLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The person who started a local pool, and holds its admin token. Their tasks run as them only
 * where they must, so that lanes are kept apart there as on any pool.
 */
record PoolOwner(Path home) {
  private static final int OTHERS_ENTER = 01;
  private static final int OTHERS_WRITE = 02;
  private static final int OTHERS_READ = 04;

  /**
   * Whether they sent it, and the lane's identity could not write its folder or reach its programs.
   * In an image, only its mounts count.
   */
  boolean isNeededBy(Runner.Launch launch, int laneUid) {
    ProcessSpec process = launch.process();
    if (process.image() != null) {
      return Sender.ADMIN.equals(launch.sender())
          && process.image().binds().stream().anyMatch(bind -> isClosed(bind, laneUid));
    }
    return Sender.ADMIN.equals(launch.sender())
        && (isClosed(process.cwd(), laneUid, OTHERS_ENTER | OTHERS_WRITE)
            || programsOf(process).anyMatch(path -> isClosed(path, laneUid, OTHERS_ENTER)));
  }

  /**
   * Where its program may be, and each folder of its {@code PATH}. Any of its processes would pass
   * over a closed one in silence, and run another program of the same name.
   */
  private static Stream<String> programsOf(ProcessSpec process) {
    List<String> words =
        process.script() == null
            ? requireNonNullElse(process.command(), List.<String>of())
            : Script.of(process.script()).interpreter(false);
    String program = words.isEmpty() ? "" : words.getFirst();
    String path = process.env() == null ? null : process.env().get("PATH");
    List<String> folders = path == null ? List.of() : LaunchLimits.foldersOf(path).toList();
    Stream<String> files =
        program.contains("/")
            ? Stream.of(program)
            : folders.stream().map(folder -> folder + "/" + program);
    String cwd = process.cwd();
    return Stream.concat(folders.stream(), files)
        .map(name -> cwd == null || name.startsWith("/") ? name : cwd + "/" + name);
  }

  private static boolean isClosed(BindMount bind, int uid) {
    return isClosed(bind.source(), uid, OTHERS_READ | (bind.readOnly() ? 0 : OTHERS_WRITE));
  }

  private static boolean isClosed(@Nullable String name, int uid, int rights) {
    if (name == null || !name.startsWith("/")) {
      return false;
    }
    try {
      Path named = Path.of(name);
      Path real = named.toRealPath();
      return !allows(real, uid, rights)
          || !Stream.of(named, real)
              .flatMap(HiddenPaths::ancestors)
              .allMatch(above -> allows(above, uid, OTHERS_ENTER));
    } catch (IOException | InvalidPathException _) {
      // The task fails on it in a moment, under any account.
      return false;
    }
  }

  private static boolean allows(Path path, int uid, int rights) {
    FileStatus status = Stamp.of(path).status();
    return status != null && (status.uid() == uid || (status.mode() & rights) == rights);
  }

  /** {@code HOME} stays the scratch folder, which scripts may fill or empty. */
  Map<String, String> variables() {
    Map<String, String> variables = new TreeMap<>();
    // Under Landlock, a task could not make it.
    var _ = home.resolve(".cache").toFile().mkdir();
    Map.of(
            "XDG_CACHE_HOME",
            ".cache",
            "XDG_CONFIG_HOME",
            ".config",
            "GIT_CONFIG_GLOBAL",
            ".gitconfig")
        .forEach(
            (variable, name) -> {
              if (Files.exists(home.resolve(name))) {
                variables.put(variable, home.resolve(name).toString());
              }
            });
    return variables;
  }
}
