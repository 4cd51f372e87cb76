package dev.allot.sim.check;

import static java.nio.charset.StandardCharsets.US_ASCII;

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
 * Knows which disks have synced each task, by finding its key among the bytes that become durable.
 * It therefore trusts neither the peers' word nor their layout.
 */
public final class Copies implements Observer {
  private static final String MARK = "kkey";
  private static final byte[] MARK_BYTES = MARK.getBytes(US_ASCII);
  private static final int DIGITS = 6;

  private final Map<String, BitSet> disksByKey = new HashMap<>();

  /** A task key that this class can find. */
  public static String key(int number) {
    return MARK + String.format(Locale.ROOT, "%06d", number);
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
        String key = new String(bytes, at, length + DIGITS, US_ASCII);
        disksByKey.computeIfAbsent(key, _ -> new BitSet()).set(machine.index());
      }
    }
  }

  /** A task whose key a peer made up has one that this class can find as its job's name. */
  int count(TaskRequest task) {
    BitSet disks = disksByKey.getOrDefault(task.key(), disksByKey.get(task.job()));
    return disks == null ? 0 : disks.cardinality();
  }
}
