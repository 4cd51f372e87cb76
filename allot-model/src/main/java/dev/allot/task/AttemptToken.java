package dev.allot.task;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import dev.allot.env.Sealer;
import dev.allot.spec.TaskSpec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a Slurm job holds in place of its sender's token. It is good while the attempt runs and the
 * token that sent or reran the task holds, and at most in the task's own lane. The pool stores
 * none: it is sealed.
 *
 * @param senderHash the hex SHA-256 of that token
 */
public record AttemptToken(String task, int attempt, String senderHash, String lane) {
  public static final String VARIABLE = "ALLOT_TOKEN";

  /** Begins the variable's value while the task is stored. The sender's hash follows. */
  private static final String STAND_IN = "allot-attempt:";

  private static final String PREFIX = "allot_job_";

  /** No client can name a variable so, and have a text of its own sealed as a token. */
  private static final String SEALED_AS = "\0attempt token";

  public static String standInFor(String senderHash) {
    return STAND_IN + senderHash;
  }

  public static boolean isStandIn(String name, String value) {
    return name.equals(VARIABLE) && value.startsWith(STAND_IN);
  }

  /** Every task passes this before it is stored, as a client or an earlier run wrote its hash. */
  public static Map<String, String> dependingOn(
      Supplier<String> hash, Map<String, String> variables) {
    if (!isStandIn(VARIABLE, variables.getOrDefault(VARIABLE, ""))) {
      return variables;
    }
    Map<String, String> stored = new LinkedHashMap<>(variables);
    stored.put(VARIABLE, standInFor(hash.get()));
    return stored;
  }

  /** The task as this attempt gets it: with its secrets open, and a token if it is to have one. */
  public static TaskSpec opened(int shard, Assignment assignment, Sealer sealer) {
    TaskSpec task = assignment.spec().withVariables(sealer::open);
    return task.withVariables(
        variables -> {
          String value = variables.get(VARIABLE);
          if (value == null || !value.startsWith(STAND_IN)) {
            return variables;
          }
          var token =
              new AttemptToken(
                  new TaskId(shard, assignment.task()).toString(),
                  assignment.attempt(),
                  value.substring(STAND_IN.length()).replace(" ", ""),
                  task.lane());
          Map<String, String> given = new LinkedHashMap<>(variables);
          given.put(VARIABLE, token.sealedBy(sealer));
          return given;
        });
  }

  private String sealedBy(Sealer sealer) {
    String text = String.join(" ", task, Integer.toString(attempt), senderHash, lane);
    String sealed = requireNonNull(sealer.seal(Map.of(SEALED_AS, text)).get(SEALED_AS));
    return sealed.startsWith(Sealer.PREFIX)
        ? PREFIX + sealed.substring(Sealer.PREFIX.length())
        : "";
  }

  /** Null unless the pool has made that token for an attempt. */
  public static @Nullable AttemptToken of(String bearer, Sealer sealer) {
    if (!bearer.startsWith(PREFIX) || bearer.indexOf(':') < 0) {
      return null;
    }
    String sealed = Sealer.PREFIX + bearer.substring(PREFIX.length());
    String text = requireNonNull(sealer.open(Map.of(SEALED_AS, sealed)).get(SEALED_AS));
    if (text.equals(sealed)) {
      return null;
    }
    List<String> parts = Splitter.on(' ').limit(4).splitToList(text);
    return parts.get(2).isEmpty()
        ? null
        : new AttemptToken(
            parts.get(0), Integer.parseInt(parts.get(1)), parts.get(2), parts.get(3));
  }
}
