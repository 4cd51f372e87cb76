package dev.allot.shard.usage;

import dev.allot.api.Charges;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds up the rows that have the same lane, job and submitter. */
public final class ChargeSums {
  private static final int MAX_ROWS = 20_000;

  private final Map<Label, Charges.Row> sums = new LinkedHashMap<>();

  private record Label(String lane, @Nullable String job, @Nullable String submitter) {}

  public void add(Charges.Row row) {
    if (!tooMany()) {
      sums.merge(new Label(row.lane(), row.job(), row.submitter()), row, ChargeSums::sum);
    }
  }

  /** If so, the sums are not whole, and neither are any that they are added to. */
  public boolean tooMany() {
    return sums.size() > MAX_ROWS;
  }

  public List<Charges.Row> rows() {
    return List.copyOf(sums.values());
  }

  private static Charges.Row sum(Charges.Row one, Charges.Row other) {
    return new Charges.Row(
        one.lane(),
        one.job(),
        one.submitter(),
        one.tasks() + other.tasks(),
        one.chargedMs() + other.chargedMs(),
        one.cpuMs() + other.cpuMs());
  }
}
