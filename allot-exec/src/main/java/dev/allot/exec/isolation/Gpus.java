package dev.allot.exec.isolation;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import dev.allot.exec.host.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** NVIDIA's GPUs as their driver lists them, by their places on the bus. */
public final class Gpus {
  private static final String VISIBLE = "CUDA_VISIBLE_DEVICES";

  private static final Path LISTING = Path.of("/proc/driver/nvidia/gpus");

  private record Gpu(String model, String uuid, int minor) {}

  private Gpus() {}

  /**
   * The minor device numbers of the GPUs that CUDA knows by these names. Empty if a task has no
   * other GPU to be kept from, or if the listing leaves any doubt which they are.
   */
  public static Set<Integer> minorsOf(String names) {
    if (names.isEmpty()) {
      return Set.of();
    }
    List<Gpu> all = usable();
    Set<Integer> minors = new TreeSet<>();
    for (String name : Splitter.on(',').split(names)) {
      Gpu gpu = find(name, all);
      if (gpu == null || !minors.add(gpu.minor())) {
        return Set.of();
      }
    }
    return minors.size() < all.size() ? minors : Set.of();
  }

  /** The device files that a task with these GPUs must open, as far as they are known. */
  public static List<Path> filesOf(List<String> names) {
    List<Gpu> all = usable();
    List<Path> files = new ArrayList<>();
    for (String name : names) {
      Gpu gpu = find(name, all);
      if (gpu != null || all.isEmpty()) {
        files.add(Path.of("/dev/nvidia" + (gpu == null ? name : gpu.minor())));
      }
    }
    Path control = Path.of("/dev/nvidiactl");
    // A host with NVIDIA's cards may have AMD's graphics too, which no task uses.
    files.addAll(
        Files.exists(control)
            ? List.of(control, Path.of("/dev/nvidia-uvm"))
            : List.of(Path.of("/dev/kfd")));
    return files.stream().filter(Files::exists).toList();
  }

  private static @Nullable Gpu find(String name, List<Gpu> all) {
    Integer index = Ints.tryParse(name);
    if (index == null) {
      List<Gpu> named = all.stream().filter(gpu -> gpu.uuid().startsWith(name)).toList();
      return named.size() == 1 ? named.getFirst() : null;
    }
    // CUDA counts the fastest first, and only it can say which those are.
    boolean alike = all.stream().map(Gpu::model).distinct().count() == 1;
    return alike && index >= 0 && index < all.size() ? all.get(index) : null;
  }

  /** CUDA counts only those that it can open, which in a container may not be all. */
  private static List<Gpu> usable() {
    List<Gpu> all = new ArrayList<>();
    try {
      for (Path place : Folders.list(LISTING).stream().sorted().toList()) {
        List<String> lines = Files.readAllLines(place.resolve("information"));
        Integer minor = Ints.tryParse(field(lines, "Device Minor:"));
        if (minor == null) {
          return List.of();
        }
        if (Files.isWritable(Path.of("/dev/nvidia" + minor))) {
          all.add(new Gpu(field(lines, "Model:"), field(lines, "GPU UUID:"), minor));
        }
      }
      return all;
    } catch (IOException _) {
      return List.of();
    }
  }

  private static String field(List<String> lines, String label) {
    return lines.stream()
        .filter(line -> line.startsWith(label))
        .map(line -> line.substring(label.length()).strip())
        .findFirst()
        .orElse("");
  }

  /** What changes for a task that can open only these GPUs, as CUDA then counts them from 0. */
  public static Map<String, String> variablesBehindFilter(String names) {
    List<String> each = Splitter.on(',').splitToList(names);
    return each.stream().allMatch(name -> Ints.tryParse(name) == null)
        ? Map.of()
        : Map.of(
            VISIBLE,
            IntStream.range(0, each.size()).mapToObj(Integer::toString).collect(joining(",")));
  }
}
