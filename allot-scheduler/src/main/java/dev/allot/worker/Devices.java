package dev.allot.worker;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Runner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** A peer's devices, each of which is with one task at a time. */
final class Devices {
  private final Map<String, List<String>> free = new TreeMap<>();
  private final Map<Tenant, Map<String, List<String>>> held = new HashMap<>();
  private final BooleanSupplier gpusWork;

  Devices(Map<String, List<String>> namesByKind, BooleanSupplier gpusWork) {
    this.gpusWork = gpusWork;
    namesByKind.forEach((kind, names) -> free.put(kind, new ArrayList<>(names)));
  }

  /** How many of each kind are free, beyond those that are kept. */
  Map<String, Integer> counts(Map<String, Integer> kept) {
    if (free.isEmpty()) {
      return Map.of();
    }
    Map<String, Integer> counts = new TreeMap<>();
    free.forEach((kind, names) -> counts.put(kind, names.size() - kept.getOrDefault(kind, 0)));
    if (!gpusWork.getAsBoolean()) {
      counts.replace(Runner.Launch.GPU, 0);
    }
    return counts;
  }

  boolean admit(Tenant task, Map<String, Integer> kept) {
    return task.devices().isEmpty()
        || task.devices().entrySet().stream()
            .allMatch(need -> need.getValue() <= counts(kept).getOrDefault(need.getKey(), 0));
  }

  void add(Tenant task) {
    task.devices()
        .forEach(
            (kind, count) -> {
              List<String> first = requireNonNull(free.get(kind)).subList(0, count);
              held.computeIfAbsent(task, _ -> new TreeMap<>()).put(kind, List.copyOf(first));
              first.clear();
            });
  }

  /** For a task that has its devices already. It keeps any that this process does not give out. */
  void inherit(Tenant task, Map<String, List<String>> names) {
    free.forEach(
        (kind, ofKind) -> {
          List<String> own =
              names.getOrDefault(kind, List.of()).stream().filter(ofKind::contains).toList();
          if (!own.isEmpty()) {
            held.computeIfAbsent(task, _ -> new TreeMap<>()).put(kind, own);
            ofKind.removeAll(own);
          }
        });
  }

  void remove(Tenant task) {
    Map<String, List<String>> had = held.isEmpty() ? null : held.remove(task);
    if (had != null) {
      had.forEach((kind, names) -> requireNonNull(free.get(kind)).addAll(names));
    }
  }

  /** The task's devices, with an entry for every kind that this peer has. */
  Map<String, List<String>> of(Tenant task) {
    Map<String, List<String>> given = new TreeMap<>();
    for (String kind : free.keySet()) {
      given.put(kind, held.getOrDefault(task, Map.of()).getOrDefault(kind, List.of()));
    }
    return given;
  }
}
