package dev.allot.spec;

import dev.allot.api.Since;
import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a task asks of a peer. {@link TaskRequest} describes the components. */
public record Resources(
    @Nullable Integer slots,
    @Nullable Integer memoryMb,
    @Nullable Map<String, Integer> devices,
    @Nullable List<String> needs,
    @Nullable String near,
    @Nullable Boolean suspend,
    @Nullable Boolean exclusive,
    @Since(7) @Nullable Hosts hosts,
    @Since(7) @Nullable Integer machines) {

  static Resources of(TaskRequest task) {
    return new Resources(
        task.slots(),
        task.memoryMb(),
        task.devices(),
        task.needs(),
        task.near(),
        task.suspend(),
        task.exclusive(),
        Hosts.of(task),
        task.machines());
  }

  void copyTo(TaskRequest.Builder request) {
    request
        .slots(slots)
        .memoryMb(memoryMb)
        .devices(devices)
        .needs(needs)
        .near(near)
        .exclusive(exclusive)
        .machines(machines)
        .suspend(suspend);
    if (hosts != null) {
      request.hosts(hosts.only()).excludeHosts(hosts.except());
    }
  }

  public int slotsOrDefault() {
    return slots == null ? 1 : slots;
  }

  /** In order of kind. */
  public Map<String, Integer> devicesOrDefault() {
    return devices == null ? Map.of() : new TreeMap<>(devices);
  }

  public boolean takesWholePeer() {
    return Boolean.TRUE.equals(exclusive);
  }

  public boolean maySuspend() {
    return !Boolean.FALSE.equals(suspend);
  }

  public int machinesOrDefault() {
    return machines == null ? 1 : machines;
  }
}
