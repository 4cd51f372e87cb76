package dev.allot.exec.entry;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import dev.allot.api.ExecRequest;
import dev.allot.env.Crew;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * A rank that a task's first machine starts on another. Each character of a text is one byte.
 *
 * @param cell the first machine's folder of the task, which each machine has its own of
 * @param gpus those that the task sees on the first machine
 */
public record FarRank(
    List<String> command,
    Map<String, String> variables,
    boolean oneStream,
    String cell,
    String gpus) {
  /** More than the kernel lets a program have. */
  public static final int MOST_BYTES = 8 << 20;

  private static final String VISIBLE = "CUDA_VISIBLE_DEVICES";
  private static final String OF_A_MACHINE = "ALLOT_(SLOTS|DEVICES_.*|SLURM_SRUN)|SLURM_JOB_GPUS";

  /**
   * Starts it in that member's cell. The listener hears of a failure as its end. The clock is the
   * task's own.
   */
  public interface Starter {
    RankControl start(Crew.Mate mate, FarRank rank, EnteredCommand.Listener listener, Ticker clock);
  }

  /** No text has a NUL, as it has been an argument or a variable. */
  public byte[] encode() {
    List<String> texts =
        new ArrayList<>(
            List.of(Boolean.toString(oneStream), cell, gpus, Integer.toString(command.size())));
    texts.addAll(command);
    variables.forEach((name, value) -> texts.addAll(List.of(name, value)));
    return String.join("\0", texts).getBytes(ISO_8859_1);
  }

  /** Throws an unchecked exception if the bytes are not those of {@link #encode}. */
  public static FarRank decode(byte[] bytes) {
    List<String> texts = Splitter.on('\0').splitToList(new String(bytes, ISO_8859_1));
    int end = 4 + Integer.parseInt(texts.get(3));
    Map<String, String> variables = new TreeMap<>();
    for (int at = end; at < texts.size(); at += 2) {
      variables.put(texts.get(at), texts.get(at + 1));
    }
    return new FarRank(
        texts.subList(4, end),
        variables,
        Boolean.parseBoolean(texts.get(0)),
        texts.get(1),
        texts.get(2));
  }

  /** With this machine's folder and devices in place of the first one's. */
  ExecRequest in(String ownCell, Map<String, String> own) {
    UnaryOperator<String> moved = text -> text.replace(cell + "/", ownCell + "/");
    Map<String, String> here = new TreeMap<>(Maps.transformValues(variables, moved::apply));
    here.keySet().removeIf(name -> name.matches(OF_A_MACHINE));
    here.putAll(Maps.filterKeys(own, name -> name.matches(OF_A_MACHINE)));
    if (own.containsKey("ALLOT_DEVICES_GPU") && variables.containsKey("SLURM_JOB_GPUS")) {
      here.put("SLURM_JOB_GPUS", own.get("ALLOT_DEVICES_GPU"));
    }
    if (own.containsKey(VISIBLE)) {
      List<String> theirs = split(gpus);
      List<String> ours = split(own.get(VISIBLE));
      here.put(
          VISIBLE,
          split(variables.getOrDefault(VISIBLE, gpus)).stream()
              .map(theirs::indexOf)
              .filter(place -> place >= 0 && place < ours.size())
              .map(ours::get)
              .collect(joining(",")));
    }
    return new ExecRequest(command.stream().map(moved).toList(), here, "/", null);
  }

  private static List<String> split(String list) {
    return Splitter.on(',').omitEmptyStrings().splitToList(list);
  }
}
