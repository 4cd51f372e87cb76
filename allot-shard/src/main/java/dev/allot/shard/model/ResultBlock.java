package dev.allot.shard.model;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Since;
import dev.allot.api.Task;
import dev.allot.codec.Codec;
import dev.allot.spec.CommonRun;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Results that were recorded together. A shard's blocks are numbered in order, and form its feed.
 */
public record ResultBlock(long ageMs, List<LaneResults> lanes, Mark mark) {
  /**
   * What readers' cursors are checked against.
   *
   * @param stamp drawn at random when the shard opens. Numbers and terms repeat after a restore.
   */
  public record Mark(int stamp, long dateMs) {
    public static final Mark NONE = new Mark(0, 0);
  }

  /** Data formats before 4 have no mark. */
  public ResultBlock {
    mark = requireNonNullElse(mark, Mark.NONE);
  }

  public int bytes() {
    return lanes.stream().mapToInt(part -> part.encoded().length).sum();
  }

  /** See {@link LaneResults#fullBytes}. */
  public int fullBytes() {
    return lanes.stream().mapToInt(LaneResults::fullBytes).sum();
  }

  /**
   * One lane's results. They stay encoded, so that an owner can pass them on unread.
   *
   * @param states a bit for each state among them; 0 before data format 3
   * @param jobs the jobs among them; null before data format 4
   * @param nested false before data format 5, when the results were {@link FlatResult}s
   * @param saved about the bytes that common parts have saved
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record LaneResults(
      int lane,
      byte[] encoded,
      int states,
      @Nullable List<String> jobs,
      boolean nested,
      @Since(7) @Nullable Integer saved) {
    public static LaneResults of(int lane, List<Task> tasks, int level) {
      int states = 0;
      for (Task task : tasks) {
        states |= bitOf(task.state());
      }
      List<String> jobs =
          tasks.stream().map(Task::job).filter(Objects::nonNull).distinct().toList();
      StoredResult[] stored = tasks.stream().map(StoredResult::of).toArray(StoredResult[]::new);
      var writer =
          new CommonRun.Writer(
              Stream.of(stored).map(StoredResult::spec).filter(Objects::nonNull).toList(), level);

      Arrays.setAll(stored, i -> stored[i].packedBy(writer));

      Integer saved = writer.savedChars() == 0 ? null : Math.toIntExact(writer.savedChars());
      return new LaneResults(lane, Codec.PLAIN.encode(stored), states, jobs, true, saved);
    }

    /** Their size for a reader, who gets each one whole. */
    public int fullBytes() {
      return encoded.length + requireNonNullElse(saved, 0);
    }

    public boolean mayHave(Task.State state) {
      return states == 0 || (states & bitOf(state)) != 0;
    }

    private static int bitOf(Task.State state) {
      return switch (state) {
        case SUCCEEDED -> 1;
        case FAILED -> 2;
        case CANCELLED -> 4;
        case LOST -> 8;
        case WAITING, RUNNING -> 0;
      };
    }

    public List<Task> tasks() {
      var reader = new CommonRun.Reader();
      return stored().stream().map(result -> result.shown(reader)).toList();
    }

    public List<StoredResult> stored() {
      return nested
          ? Arrays.asList(Codec.PLAIN.decode(encoded, StoredResult[].class))
          : Arrays.stream(Codec.PLAIN.decode(encoded, FlatResult[].class))
              .map(FlatResult::toStored)
              .toList();
    }
  }
}
