package dev.allot.peer;

import dev.allot.env.Trace;
import java.util.HashSet;
import java.util.Set;

/**
 * Logs, once for each kind, the refusals that no sound worker should meet. The swarm fails at such
 * a line, so a rule that is missing or too strict is found there.
 */
public final class GateRefusals {
  public static final String LOGGED = "refused a message ";

  private final Trace trace;
  private final String way;
  private final Set<Class<?>> told = new HashSet<>();

  GateRefusals(Trace trace, String way) {
    this.trace = trace;
    this.way = way;
  }

  /** Returns false. */
  boolean note(Object part) {
    if (told.add(part.getClass())) {
      trace.log(LOGGED + way + ": " + part.getClass().getSimpleName());
    }
    return false;
  }
}
