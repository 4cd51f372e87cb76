package dev.allot.sim.check;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import dev.allot.api.TaskRequest;
import dev.allot.env.Mutation;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Knows which disks have synced each task, by finding its mark among the bytes that become durable.
 * It therefore trusts neither the peers' word nor their layout.
 */
public final class Copies implements Observer {
  private static final String VARIABLE = "MARK";
  private static final String MARK = "mmark";
  private static final byte[] MARK_BYTES = MARK.getBytes(US_ASCII);
  private static final int DIGITS = 6;

  private final Map<String, BitSet> disksByMark = new HashMap<>();

  /** Gives a task a mark in a variable. Its key would not do, as its job's record has that too. */
  static TaskRequest.Builder marked(TaskRequest.Builder task, int number) {
    return task.env(Map.of(VARIABLE, MARK + String.format(Locale.ROOT, "%06d", number)));
  }

  @Override
  public void durable(Machine machine, List<Mutation> write) {
    for (Mutation mutation : write) {
      byte[] value = mutation.value();
      if (value != null) {
        find(value, machine);
      }
    }
  }

  private void find(byte[] bytes, Machine machine) {
    int length = MARK_BYTES.length;
    for (int at = 0; at + length + DIGITS <= bytes.length; at++) {
      if (bytes[at] == MARK_BYTES[0]
          && Arrays.equals(bytes, at, at + length, MARK_BYTES, 0, length)) {
        String mark = new String(bytes, at, length + DIGITS, US_ASCII);
        disksByMark.computeIfAbsent(mark, _ -> new BitSet()).set(machine.index());
      }
    }
  }

  int count(TaskRequest task) {
    BitSet disks = disksByMark.get(requireNonNull(task.env()).get(VARIABLE));
    return disks == null ? 0 : disks.cardinality();
  }
}
