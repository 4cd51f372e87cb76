package dev.allot.exec.limit;

import com.google.common.base.Splitter;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.ProcessTree;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Removes a peer's cells: their processes, cgroups and folders. A peer that stops does it itself.
 * After one that was killed, it is a program of its own.
 */
public record Janitor(Path cells, List<Path> groups) {
  /** A killed process runs no more of its own code, so nothing but tidiness rests on this. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  public static void main(String[] arguments) throws IOException {
    List<Path> paths = Arrays.stream(arguments).map(Path::of).toList();
    long self = ProcessHandle.current().pid();
    new Janitor(paths.getFirst(), paths.subList(1, paths.size()))
        .clean(() -> ProcessTree.descendants(self));
  }

  public List<String> command() {
    String classPath =
        Splitter.on(File.pathSeparator)
            .splitToStream(System.getProperty("java.class.path"))
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator));
    List<String> words = new ArrayList<>();
    words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    words.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"));
    words.addAll(List.of("-Xmx256m", "-cp", classPath, Janitor.class.getName(), cells.toString()));
    groups.forEach(group -> words.add(group.toString()));
    return words;
  }

  public void clean(Supplier<List<Long>> processes) throws IOException {
    killAll(
        processes,
        () ->
            removeGroups(
                groups.stream()
                    .flatMap(
                        root -> Stream.concat(SharedCores.cellsOf(root).stream(), Stream.of(root)))
                    .toList()));
    groups.forEach(SharedCores::leave);
    Folders.wipe(cells);
  }

  /** A step of cleaning up that may have to wait for processes to go. */
  public interface Step {
    boolean done();
  }

  /**
   * Kills until no process is left and the step is done. It gives up on those stuck in the kernel,
   * which will never run again, and then returns false.
   */
  public static boolean killAll(Supplier<List<Long>> processes, Step step) {
    long deadline = System.nanoTime() + PATIENCE_NANOS;
    while (true) {
      List<Long> left = processes.get();
      left.forEach(pid -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly));
      boolean done = step.done() && left.isEmpty();
      if (done || System.nanoTime() - deadline > 0) {
        return done;
      }
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }

  /** For the groups of a peer whose janitor was killed with it, as a service manager does. */
  public static void removeAbandoned(List<Path> groups) {
    killAll(() -> groups.stream().flatMap(Janitor::members).toList(), () -> removeGroups(groups));
  }

  public static Stream<Long> members(Path root) {
    List<String> pids = new ArrayList<>();
    try (Stream<Path> files = Files.walk(root)) {
      for (Path list : files.filter(file -> file.endsWith("cgroup.procs")).toList()) {
        pids.addAll(Files.readAllLines(list));
      }
    } catch (IOException | UncheckedIOException _) {
      // It was removed meanwhile.
    }
    // A process of another PID namespace is listed as 0.
    return pids.stream().map(Long::valueOf).filter(pid -> pid > 0);
  }

  public static boolean removeGroups(List<Path> groups) {
    groups.forEach(Janitor::removeGroup);
    return groups.stream().noneMatch(Files::exists);
  }

  static void removeGroup(Path folder) {
    try {
      var group = new Cgroup(folder, false);
      if (group.has(Cgroup.OLD_FREEZER_STATE)) {
        // Its processes have been killed, but cannot die while it holds them.
        group.setHeld(false);
      }
      Folders.list(folder).stream().filter(Files::isDirectory).forEach(Janitor::removeGroup);
      Files.delete(folder);
    } catch (IOException _) {
      // It is gone, or still has processes.
    }
  }
}
