package dev.allot.sim.swarm;

import com.google.common.base.Throwables;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * How one trial went.
 *
 * @param failure null if every promise held
 * @param fingerprint a hash of when each message was sent, and by whom; a seed always gives the
 *     same
 */
public record Verdict(
    long seed, String scenario, @Nullable Throwable failure, Tally tally, long fingerprint) {

  /** What trials have been through. */
  public record Tally(
      long simulatedMs,
      long events,
      long faults,
      long results,
      long repeatedRuns,
      long suspensions,
      long suspensionsCutShort,
      long adoptions,
      long trialsWithOperator) {
    public static final Tally NONE = new Tally(0, 0, 0, 0, 0, 0, 0, 0, 0);

    public Tally plus(Tally other) {
      return new Tally(
          simulatedMs + other.simulatedMs,
          events + other.events,
          faults + other.faults,
          results + other.results,
          repeatedRuns + other.repeatedRuns,
          suspensions + other.suspensions,
          suspensionsCutShort + other.suspensionsCutShort,
          adoptions + other.adoptions,
          trialsWithOperator + other.trialsWithOperator);
    }

    @Override
    public String toString() {
      return String.format(
          Locale.ROOT,
          "%,d simulated s, %,d events, %,d faults, %,d results, %,d repeated runs, %,d slowed or suspended (%,d cut short), %,d adopted, %,d needed an operator",
          simulatedMs / 1000,
          events,
          faults,
          results,
          repeatedRuns,
          suspensions,
          suspensionsCutShort,
          adoptions,
          trialsWithOperator);
    }
  }

  public boolean passed() {
    return failure == null;
  }

  @Override
  public String toString() {
    if (failure == null) {
      return "seed " + seed + " passed (" + scenario + ")";
    }
    return String.format(
        Locale.ROOT,
        "seed %d failed at %.3f s (%s)%n  %s%n  replay: allot swarm --seeds %d --trace",
        seed,
        tally.simulatedMs() / 1e3,
        scenario,
        Throwables.getRootCause(failure),
        seed);
  }
}
