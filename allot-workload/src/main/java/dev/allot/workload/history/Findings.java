package dev.allot.workload.history;

import dev.allot.workload.report.Violation;
import dev.allot.workload.report.Violation.Promise;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Collects broken promises. It counts every case, and keeps the records of the first few. */
public final class Findings {
  private static final int RECORDS_KEPT = 10;

  private final Map<String, Violation> byWhat = new LinkedHashMap<>();

  public void add(Promise promise, String what, Supplier<String> record) {
    Violation known = byWhat.getOrDefault(what, new Violation(promise, what, 0, List.of()));
    List<String> records = known.records();
    if (records.size() < RECORDS_KEPT) {
      records = Stream.concat(records.stream(), Stream.of(record.get())).toList();
    }
    byWhat.put(what, new Violation(promise, what, known.count() + 1, records));
  }

  public long count(String what) {
    Violation known = byWhat.get(what);
    return known == null ? 0 : known.count();
  }

  public List<Violation> violations() {
    return List.copyOf(byWhat.values());
  }

  public Findings copy() {
    Findings copy = new Findings();
    copy.byWhat.putAll(byWhat);
    return copy;
  }
}
