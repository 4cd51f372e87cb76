package dev.allot.worker;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Runner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A peer's devices, each of which is with one task at a time. */
final class Devices {
  private final Map<String, List<String>> free = new TreeMap<>();
  private final Map<Tenant, Map<String, List<String>>> held = new HashMap<>();
  private final BooleanSupplier gpusWork;
  private final Supplier<List<Runner.Stuck>> stuck;

  Devices(
      Map<String, List<String>> namesByKind,
      BooleanSupplier gpusWork,
      Supplier<List<Runner.Stuck>> stuck) {
    this.stuck = stuck;
    this.gpusWork = gpusWork;
    namesByKind.forEach((kind, names) -> free.put(kind, new ArrayList<>(names)));
  }

  /** How many of each kind are free, beyond those that are kept. */
  Map<String, Integer> counts(Map<String, Integer> kept) {
    if (free.isEmpty()) {
      return Map.of();
    }
    Map<String, Integer> counts = new TreeMap<>();
    free.keySet()
        .forEach(kind -> counts.put(kind, usable(kind).size() - kept.getOrDefault(kind, 0)));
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
              List<String> first = List.copyOf(usable(kind).subList(0, count));
              held.computeIfAbsent(task, _ -> new TreeMap<>()).put(kind, first);
              requireNonNull(free.get(kind)).removeAll(first);
            });
  }

  /** Those that no task has, and no process of an ended one. */
  private List<String> usable(String kind) {
    List<String> names = new ArrayList<>(requireNonNull(free.get(kind)));
    stuck.get().forEach(run -> names.removeAll(run.devices().getOrDefault(kind, List.of())));
    return names;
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
