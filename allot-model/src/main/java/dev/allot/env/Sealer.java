package dev.allot.env;

import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encrypts the secrets among a task's variables, for as long as the pool stores the task. */
public interface Sealer {
  /** Starts a sealed value, before its key's id and a colon. No client can send a NUL. */
  String PREFIX = "\0";

  Sealer NONE = new Sealer() {};

  default Map<String, String> seal(Map<String, String> variables) {
    return variables;
  }

  /** A value whose key this peer lacks stays as it is. */
  default Map<String, String> open(Map<String, String> variables) {
    return variables;
  }

  default Task openRequest(Task task) {
    TaskRequest request = task.request();
    return request == null || request.env() == null
        ? task
        : task.withRequest(request.toBuilder().env(open(request.env())).build());
  }

  /** Null unless one of the variables is still sealed. */
  static @Nullable String problem(@Nullable Map<String, String> opened) {
    return opened == null
        ? null
        : opened.entrySet().stream()
            .filter(variable -> variable.getValue().startsWith(PREFIX))
            .findFirst()
            .map(
                variable ->
                    "the variable %s was sealed with the pool key %s; append that key to every peer's key file, and rerun the task"
                        .formatted(variable.getKey(), keyOf(variable.getValue())))
            .orElse(null);
  }

  static String keyOf(String sealed) {
    return sealed.substring(PREFIX.length(), sealed.indexOf(':'));
  }
}
