package dev.allot.workload.format;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How long a stream's tasks sleep, in milliseconds. Exactly one kind is given.
 *
 * @param logUniform least and most
 * @param logNormal median, sigma, and the least and most to which a draw is clamped
 */
public record Durations(
    @Nullable Double fixed,
    @Nullable List<Double> logUniform,
    @Nullable List<Double> logNormal,
    @Nullable List<Part> mix) {

  private static final double LONGEST_MS = 1e9;

  /** One distribution of a mix. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Part(double weight, Durations durations) {
    public Part {
      checkArgument(weight > 0 && durations != null, "a part is [WEIGHT over 0, DISTRIBUTION]");
    }
  }

  public Durations {
    checkArgument(
        Stream.of(fixed, logUniform, logNormal, mix).filter(Objects::nonNull).count() == 1,
        "give exactly one of fixed, log_uniform, log_normal and mix");
    checkArgument(
        fixed == null || (fixed >= 1 && fixed <= LONGEST_MS), "fixed must be from 1 to 1e9");
    checkArgument(
        logUniform == null || isRange(logUniform),
        "log_uniform is [MIN, MAX], with 1 <= MIN <= MAX <= 1e9");
    checkArgument(
        logNormal == null || isLogNormal(logNormal),
        "log_normal is [MEDIAN, SIGMA, MIN, MAX], with MEDIAN over 0 and 1 <= MIN <= MAX <= 1e9");
    checkArgument(mix == null || !mix.isEmpty(), "mix must have a part");
  }

  /** StrictMath, so that a seed draws the same tasks on every machine. */
  public int drawMs(RandomGenerator random) {
    if (fixed != null) {
      return (int) Math.round(fixed);
    }
    if (logUniform != null) {
      double ratio = logUniform.get(1) / logUniform.get(0);
      return (int) Math.round(logUniform.get(0) * StrictMath.pow(ratio, random.nextDouble()));
    }
    if (logNormal != null) {
      double ms = logNormal.get(0) * StrictMath.exp(logNormal.get(1) * random.nextGaussian());
      return (int) Math.round(Math.clamp(ms, logNormal.get(2), logNormal.get(3)));
    }
    List<Part> parts = requireNonNull(mix);
    double point = random.nextDouble() * parts.stream().mapToDouble(Part::weight).sum();
    for (Part part : parts) {
      point -= part.weight();
      if (point < 0) {
        return part.durations().drawMs(random);
      }
    }
    return parts.getLast().durations().drawMs(random);
  }

  private static boolean isLogNormal(List<Double> values) {
    return values.size() == 4
        && values.get(0) > 0
        && values.get(1) >= 0
        && isRange(values.subList(2, 4));
  }

  private static boolean isRange(List<Double> ends) {
    return ends.size() == 2
        && ends.get(0) >= 1
        && ends.get(0) <= ends.get(1)
        && ends.get(1) <= LONGEST_MS;
  }
}
