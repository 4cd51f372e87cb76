package dev.allot.gateway.submit;

import dev.allot.api.HostNames;
import dev.allot.api.TaskRequest;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A name fits a machine with or without its domain, so one that fits two of them is refused. */
final class Namesakes {
  private long epoch = -1;
  private Map<String, List<String>> machinesByName = Map.of();

  /** It starts with the field at fault, or is null. */
  @Nullable String problem(TaskRequest task, View view) {
    if (task.hosts() == null) {
      return null;
    }
    if (epoch != view.epoch()) {
      epoch = view.epoch();
      machinesByName = HostNames.ambiguous(view.members().stream().map(Member::host).toList());
    }
    for (String name : task.hosts()) {
      List<String> meant = machinesByName.get(name);
      if (meant != null && !task.hosts().containsAll(meant)) {
        return "hosts: '%s' may be %s or %s; give a name that fits only one, or use a label"
            .formatted(name, meant.get(0), meant.get(1));
      }
    }
    return null;
  }
}
