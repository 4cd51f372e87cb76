package dev.allot.env;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What an earlier process of this peer saved through a {@link RunHandle}. Its command has been
 * frozen since that process ended.
 */
public interface RecoveredRun {
  /**
   * What was saved.
   *
   * @param claim as given to {@link Runner.Run#keep}
   * @param outcome null unless the run is over, and then nothing else is left of it
   * @param ended whether no process is left, so that it needs no room
   * @param ranOnMicros from the saving of its progress until the freeze
   * @param stoodMicros from then until now
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Saved(
      byte[] claim,
      byte @Nullable [] outcome,
      byte[] progress,
      boolean ended,
      long ranOnMicros,
      long stoodMicros) {}

  Saved saved();

  /** It goes on serving this process. */
  RunHandle handle();

  /** As {@link Runner#start}, but the run is frozen. */
  Runner.Run resume(Runner.Launch launch, Consumer<Runner.Exit> onExit);

  /** In place of that: kills it, and releases its handle. */
  void discard();
}
