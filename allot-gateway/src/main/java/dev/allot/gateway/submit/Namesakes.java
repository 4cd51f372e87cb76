package dev.allot.gateway.submit;

import static java.util.stream.Collectors.toSet;

import dev.allot.api.HostNames;
import dev.allot.api.TaskRequest;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A name may lack its machine's domain, so one that may mean another machine is refused. */
final class Namesakes {
  private long epoch = -1;
  private Set<String> machines = Set.of();
  private Map<String, List<String>> machinesByName = Map.of();

  /** It starts with the field at fault, or is null. */
  @Nullable String problem(TaskRequest task, View view) {
    if (task.hosts() == null) {
      return null;
    }
    if (epoch != view.epoch()) {
      epoch = view.epoch();
      machines = view.members().stream().map(Member::host).collect(toSet());
      machinesByName = HostNames.ambiguous(machines);
    }
    for (String name : task.hosts()) {
      List<String> meant = machinesByName.get(name);
      if (meant != null && !task.hosts().containsAll(meant)) {
        return "hosts: '%s' may be %s or %s; give a name that fits only one, or use a label"
            .formatted(name, meant.get(0), meant.get(1));
      }
      String bare = HostNames.shortOf(name);
      if (!machines.contains(name) && machines.contains(bare) && !task.hosts().contains(bare)) {
        return "hosts: no machine is named '%s'; give '%s' if you mean that one"
            .formatted(name, bare);
      }
    }
    return null;
  }
}
