package dev.allot.exec.config;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies ended output to a place that outlasts this peer's disk. Only {@link #keep} blocks. */
public interface OutputKeeper {
  /** What the file store does not take goes to another stable peer. */
  record Keepers(@Nullable OutputKeeper store, @Nullable OutputKeeper peers) {
    public static final Keepers NONE = new Keepers(null, null);

    public List<OutputKeeper> all() {
      return Stream.concat(Stream.ofNullable(store), Stream.ofNullable(peers)).toList();
    }

    /** Returns those that the store has. */
    public List<EndedStream> keep(List<EndedStream> streams) {
      List<EndedStream> stored = store == null ? List.of() : store.keep(streams);
      if (peers != null && stored.size() < streams.size()) {
        var _ = peers.keep(streams.stream().filter(each -> !stored.contains(each)).toList());
      }
      return stored;
    }
  }

  /** Says where the streams are that it is to copy, those that it owes from earlier starts too. */
  void takeFrom(EndedStream.Source source);

  /** Whether even short output must be copied if no result may hold it. */
  boolean mayVanish();

  /**
   * It blocks while that place serves, for a few seconds at most.
   *
   * @return those that are now there; the others are owed
   */
  List<EndedStream> keep(List<EndedStream> streams);

  /** Whether copies wait for that place, and not just for room in it. */
  boolean anyWait();

  /** This peer's disk goes with it, so from now on its exit waits for every copy. */
  void leaveForGood();

  /** Whether this peer's exit should wait for copies. An exit asks again and again. */
  boolean holdsExit();
}
