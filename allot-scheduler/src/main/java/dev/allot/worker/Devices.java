package dev.allot.worker;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** A peer's devices, each of which is with one task at a time. */
final class Devices {
  private static final String GPU = "gpu";

  private final Map<String, List<String>> free = new TreeMap<>();
  private final Map<Tenant, Map<String, List<String>>> held = new HashMap<>();

  Devices(Map<String, List<String>> namesByKind) {
    namesByKind.forEach((kind, names) -> free.put(kind, new ArrayList<>(names)));
  }

  /** How many of each kind are free, beyond those that are kept. */
  Map<String, Integer> counts(Map<String, Integer> kept) {
    if (free.isEmpty()) {
      return Map.of();
    }
    Map<String, Integer> counts = new TreeMap<>();
    free.forEach((kind, names) -> counts.put(kind, names.size() - kept.getOrDefault(kind, 0)));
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

  void remove(Tenant task) {
    Map<String, List<String>> had = held.isEmpty() ? null : held.remove(task);
    if (had != null) {
      had.forEach((kind, names) -> requireNonNull(free.get(kind)).addAll(names));
    }
  }

  /** A task that asked for none of a kind is told so, or CUDA would show it every GPU. */
  Map<String, String> environmentOf(Tenant task) {
    Map<String, String> environment = new TreeMap<>();
    for (String kind : free.keySet()) {
      String names =
          String.join(",", held.getOrDefault(task, Map.of()).getOrDefault(kind, List.of()));
      environment.put(
          "ALLOT_DEVICES_" + kind.toUpperCase(Locale.ROOT).replaceAll("[^A-Z0-9]", "_"), names);
      if (kind.equals(GPU)) {
        environment.put("CUDA_VISIBLE_DEVICES", names);
      }
    }
    return environment;
  }
}
