package dev.allot.testkit;

import dev.allot.env.Store;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The snapshot of a store that is only in memory. */
public final class CopiedRows implements Store.Snapshot {
  private final Iterator<Store.Row> rows;
  private final Executor answers;
  private boolean closed;

  public CopiedRows(List<Store.Row> rows, Executor answers) {
    this.rows = rows.iterator();
    this.answers = answers;
  }

  @Override
  public void next(int maxBytes, Consumer<@Nullable List<Store.Row>> onFound) {
    List<Store.Row> found = new ArrayList<>();
    for (long bytes = 0; bytes < maxBytes && rows.hasNext(); ) {
      found.add(rows.next());
      bytes += found.getLast().key().length + found.getLast().value().length;
    }
    answers.execute(() -> onFound.accept(closed ? null : found));
  }

  @Override
  public void close() {
    closed = true;
  }
}
