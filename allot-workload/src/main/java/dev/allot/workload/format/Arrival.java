package dev.allot.workload.format;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When a stream's tasks are sent. Exactly one kind is given.
 *
 * @param outstanding keeps this many tasks unfinished
 * @param perS a Poisson process that the pool never slows
 * @param burst this many at once, every {@code everyS}
 */
public record Arrival(
    @Nullable Integer outstanding,
    @Nullable Double perS,
    @Nullable Integer burst,
    @Nullable Double everyS) {

  public Arrival {
    checkArgument(
        Stream.of(outstanding, perS, burst).filter(Objects::nonNull).count() == 1,
        "give exactly one of outstanding, per_s and burst");
    checkArgument(outstanding == null || outstanding > 0, "outstanding must be 1 or more");
    checkArgument(perS == null || (perS > 0 && perS <= 1e6), "per_s must be over 0, up to 1e6");
    checkArgument(burst == null || burst > 0, "burst must be 1 or more");
    checkArgument((burst == null) == (everyS == null), "burst and every_s go together");
    checkArgument(everyS == null || everyS >= 0.001, "every_s must be 0.001 or more");
  }
}
