package dev.allot.cli.input;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import dev.allot.api.ApiException;
import dev.allot.task.TaskRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Reads {@code --device}: how many of each kind a task takes, or which ones a peer has. */
public final class DeviceOption {
  /** An index, a UUID or a path. A task gets its devices' names joined by commas. */
  private static final Pattern NAME = Pattern.compile("[\\w./:@+-]{1,200}");

  private static final Splitter COMMAS = Splitter.on(',').trimResults();

  private DeviceOption() {}

  /** Each is {@code gpu=2}, or {@code gpu:2} as for Slurm, or {@code gpu} for one. */
  public static Map<String, Integer> counts(List<String> options) {
    Map<String, Integer> counts = new TreeMap<>();
    for (String option : options) {
      String[] parts = option.split("[=:]", 2);
      Integer count = parts.length == 1 ? Integer.valueOf(1) : Ints.tryParse(parts[1].strip());
      if (count == null) {
        throw ApiException.invalid("--device " + option + ": give a kind and a count, as in gpu=1");
      }
      if (counts.put(parts[0].strip(), count) != null) {
        throw ApiException.invalid("--device: " + parts[0] + " is given twice");
      }
    }
    return counts;
  }

  /** Each is a kind and names, as in {@code gpu=0,1}. Throws {@link IllegalArgumentException}. */
  public static Map<String, List<String>> names(List<String> options) {
    Map<String, List<String>> names = new TreeMap<>();
    for (String option : options) {
      String[] parts = option.split("=", 2);
      List<String> ofKind = names.computeIfAbsent(parts[0].strip(), _ -> new ArrayList<>());
      for (String name : COMMAS.split(parts.length == 1 ? "" : parts[1])) {
        if (!NAME.matcher(name).matches()) {
          throw new IllegalArgumentException(
              "--device " + option + ": give a kind and its devices' names, as in gpu=0,1");
        }
        if (ofKind.contains(name)) {
          throw new IllegalArgumentException(
              "--device " + option + ": " + name + " is given twice");
        }
        ofKind.add(name);
      }
    }
    String problem = TaskRules.devicesProblem(Maps.transformValues(names, List::size));
    if (problem != null) {
      throw new IllegalArgumentException(problem);
    }
    return names;
  }
}
