package dev.allot.replication.term;

import dev.allot.env.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets a window of pieces of history come to this peer, over all its shards. A piece counts from
 * its request until a rest after its sync. The window shrinks when that takes long, so a busy disk,
 * link or loop slows the copy.
 */
public final class HistoryPacer {
  private static final long REST_MICROS = 1000;
  private static final long TIMEOUT_MS = 250;
  private static final long PROMPT_MS = 20;
  private static final int WIDEST_WINDOW = 8;

  /** A copy of a shard that is being repaired. */
  public interface Copy {
    boolean needsHistory();

    /** Whether an owner cannot open its log until this history has arrived. */
    boolean urgent();

    void fetchHistory();

    void doubtSource();
  }

  private final class Piece {
    final Copy copy;
    final long askedAtMs = loop.nowMs();
    Loop.Timer timer = loop.afterMs(TIMEOUT_MS, () -> passOver(this));
    boolean arrived;

    Piece(Copy copy) {
      this.copy = copy;
    }
  }

  private final Loop loop;
  private final Deque<Copy> waiting = new ArrayDeque<>();
  private final List<Piece> pieces = new ArrayList<>();
  private int window = 1;

  public HistoryPacer(Loop loop) {
    this.loop = loop;
  }

  public void add(Copy copy) {
    waiting.addLast(copy);
    askNext();
  }

  /** Returns what to run once the piece is synced. */
  public Runnable arrived(Copy copy) {
    Piece piece = askedFor(copy);
    if (piece == null) {
      return () -> {};
    }
    piece.arrived = true;
    if (pieces.size() < window) {
      askNext();
    }
    return () -> synced(piece);
  }

  private void synced(Piece piece) {
    if (pieces.contains(piece)) {
      boolean prompt = loop.nowMs() - piece.askedAtMs <= PROMPT_MS;
      window = Math.clamp(window + (prompt ? 1 : -1), 1, WIDEST_WINDOW);
      piece.timer.cancel();
      piece.timer =
          loop.afterMicros(
              piece.copy.urgent() ? 0 : REST_MICROS,
              () -> {
                pieces.remove(piece);
                askNext();
              });
    }
  }

  /**
   * A shard that cannot open goes first. Otherwise it stays with the same shards until they are
   * whole, which frees earlier sets the soonest.
   */
  private void askNext() {
    waiting.stream()
        .filter(copy -> copy.needsHistory() && copy.urgent())
        .findFirst()
        .ifPresent(
            copy -> {
              waiting.remove(copy);
              waiting.addFirst(copy);
            });
    askFirst();
  }

  private void askFirst() {
    waiting.removeIf(copy -> !copy.needsHistory());
    for (Piece piece : List.copyOf(pieces)) {
      if (!piece.copy.needsHistory()) {
        piece.timer.cancel();
        pieces.remove(piece);
      }
    }
    for (Copy copy : waiting) {
      if (pieces.size() < window && askedFor(copy) == null) {
        pieces.add(new Piece(copy));
        copy.fetchHistory();
      }
    }
  }

  /** A shard's next piece starts where this one ends, so it has one request at a time. */
  private @Nullable Piece askedFor(Copy copy) {
    return pieces.stream()
        .filter(piece -> piece.copy.equals(copy) && !piece.arrived)
        .findFirst()
        .orElse(null);
  }

  private void passOver(Piece piece) {
    pieces.remove(piece);
    window = 1;
    if (waiting.remove(piece.copy)) {
      piece.copy.doubtSource();
      waiting.addLast(piece.copy);
    }
    askFirst();
  }
}
