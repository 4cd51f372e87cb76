package dev.allot.api;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one recorded result of a task.
 *
 * @param exitCode null if the task was cancelled or lost
 * @param output the tail of its standard output
 * @param peer the incarnation that ran it; null if it was cancelled while waiting
 * @param chargedMs slot-milliseconds charged for the task, its failed attempts included
 * @param reason why it ended, if not by itself: a time limit, say
 * @param stderr the tail of its standard error; null if it printed none
 * @param suspendedMs the part of the time from start to finish for which it was suspended
 * @param host the name of the machine that ran it
 * @param cpuMs the CPU time of the attempts that were charged
 * @param slowedMs the part of that time for which its speed was under 1
 * @param slowedFor the paths of a few lanes for which it was slowed; null if it never was
 * @param meanSpeed its speed from start to finish, from 0 to 1; null if it was never slowed
 * @param outputLost true if it started, and the result lacks what it printed
 * @param evictions how many earlier attempts were evicted, at no charge; null if none was
 * @param files the digest of the {@link FileSet} that it collected; null if there is none
 * @param longOutput where all of its standard output is; null if {@code output} is all of it
 * @param longStderr the same for its standard error
 * @param steps those of a Slurm job; null if it ran none
 * @param slowStart null if it started quickly, or if its wait was not timed
 */
public record Result(
    @Nullable Integer exitCode,
    String output,
    @Nullable String peer,
    int attempt,
    @Nullable Long startedAtMs,
    long finishedAtMs,
    long chargedMs,
    @Nullable String reason,
    @Nullable String stderr,
    @Nullable Long suspendedMs,
    @Nullable String host,
    @Nullable Long cpuMs,
    @Nullable Long peakMemoryMb,
    @Nullable Long slowedMs,
    @Nullable List<String> slowedFor,
    @Nullable Double meanSpeed,
    @Nullable Boolean outputLost,
    @Nullable Integer evictions,
    @Nullable String files,
    @Since(7) @Nullable LongOutput longOutput,
    @Since(7) @Nullable LongOutput longStderr,
    @Since(7) @Nullable List<Step> steps,
    @Since(7) @Nullable SlowStart slowStart) {
  /** Begins the part of a success's reason that names the globs which matched nothing. */
  public static final String NOTHING_TO_COLLECT = "it left no file to collect for ";

  /** A result with no standard error, of a run that nobody measured. */
  public Result(
      @Nullable Integer exitCode,
      String output,
      @Nullable String peer,
      int attempt,
      @Nullable Long startedAtMs,
      long finishedAtMs,
      long chargedMs,
      @Nullable String reason) {
    this(
        exitCode,
        output,
        peer,
        attempt,
        startedAtMs,
        finishedAtMs,
        chargedMs,
        reason,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  public @Nullable LongOutput longOutput(Output.Stream stream) {
    return stream == Output.Stream.STDOUT ? longOutput : longStderr;
  }

  /**
   * Words to follow "it", such as "was slowed for 20s, to a mean speed of 35%, to make way for lane
   * a". Null if it ran at full speed throughout.
   */
  public @Nullable String slowing() {
    List<String> parts = new ArrayList<>();
    if (slowedMs != null && slowedMs > 0) {
      String speed =
          meanSpeed == null ? "" : ", to a mean speed of " + (int) (100 * meanSpeed) + "%";
      parts.add("slowed for " + Times.roughly(slowedMs) + speed);
    }
    if (suspendedMs != null && suspendedMs > 0) {
      parts.add("suspended for " + Times.roughly(suspendedMs));
    }
    if (parts.isEmpty()) {
      return null;
    }
    String words = "was " + String.join(", and ", parts);
    if (slowedFor == null || slowedFor.isEmpty()) {
      return words;
    }
    return words
        + ", to make way for "
        + (slowedFor.size() == 1 ? "lane " : "lanes ")
        + String.join(", ", slowedFor);
  }

  /**
   * What the tail has of a stream from this offset on, which may start later. Null if the tail does
   * not give the exact bytes.
   */
  public @Nullable Output output(Output.Stream stream, long offset) {
    Tail tail =
        Tail.parse(stream == Output.Stream.STDOUT ? output : requireNonNullElse(stderr, ""));
    if (tail == null) {
      return null;
    }
    int from = Math.clamp(offset - tail.offset(), 0, tail.bytes().length);
    byte[] rest = Arrays.copyOfRange(tail.bytes(), from, tail.bytes().length);
    return new Output(attempt, tail.offset() + from, rest, true);
  }
}
