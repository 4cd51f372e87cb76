package dev.allot.node.http;

import com.google.common.collect.Maps;
import dev.allot.api.ExecRequest;
import dev.allot.api.TaskRequest;
import dev.allot.gateway.submit.Caller;
import dev.allot.task.AttemptToken;
import java.util.LinkedHashMap;
import java.util.Map;

/** A request's token. Slurm's commands export all of their caller's variables, and so that too. */
public final class Bearer {
  /** For a route that takes no token. No variable can hold a NUL. */
  static final Bearer NONE = new Bearer("\0", "");

  private static final String WITHHELD = "allot-token-withheld";

  private final String token;
  private final String hash;

  /** For a job's token, the hash is that of the token on which it depends. */
  Bearer(String token, String hash) {
    this.token = token;
    this.hash = hash;
  }

  /** The pool narrows it, unless the token is the admin's. */
  public Caller caller() {
    return Caller.admin(hash);
  }

  /** A Slurm job gets the token of its attempt. Any other task has only what was meant for it. */
  public TaskRequest withheldFrom(TaskRequest task) {
    if (task.env() == null
        || task.tags() == null
        || task.tags().keySet().stream().noneMatch(tag -> tag.startsWith("slurm."))) {
      return task;
    }
    Map<String, String> env = withheldFrom(task.env());
    env.replace(AttemptToken.VARIABLE, WITHHELD, AttemptToken.standInFor(hash));
    return task.toBuilder().env(env).build();
  }

  /** The command keeps its task's token. */
  public ExecRequest withheldFrom(ExecRequest command) {
    if (command.env() == null) {
      return command;
    }
    Map<String, String> env = withheldFrom(command.env());
    env.remove(AttemptToken.VARIABLE, WITHHELD);
    return new ExecRequest(command.command(), env, command.cwd(), command.terminal());
  }

  private Map<String, String> withheldFrom(Map<String, String> variables) {
    return new LinkedHashMap<>(
        Maps.transformValues(
            variables,
            value -> value.strip().equals(token) ? WITHHELD : value.replace(token, WITHHELD)));
  }
}
