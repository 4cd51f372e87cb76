package dev.allot.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Mutation;
import dev.allot.env.Store;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatabaseTest {
  private static final int KEYS = 90_000;

  @Test
  void aPeekAtAPartlyCachedTableIsRightOrKnowsNothing(@TempDir Path data) {
    Database.loadLibrary(data);
    Path folder = data.resolve("rows");
    try (Database rows = Database.openToWrite(folder, 1L << 40)) {
      rows.write(
          IntStream.range(0, KEYS)
              .filter(n -> valueOf(n) != null)
              .mapToObj(n -> Mutation.put(keyOf(n), String.valueOf(valueOf(n)).getBytes(UTF_8)))
              .toList());
      assertThat(rows.compact()).isPresent();
    }

    try (Database rows = Database.openToWrite(folder, 1L << 40)) {
      int unknown = 0;
      for (int n = 0; n < KEYS; n += 101) {
        List<Store.Row> peeked = rows.peek(keyOf(n));
        if (peeked == null) {
          unknown++;
          var _ = rows.get(keyOf(n));
          peeked = rows.peek(keyOf(n));
        }
        assertThat(peeked).as("row %d", n).isNotNull();
        assertThat(peeked.isEmpty() ? null : new String(peeked.getFirst().value(), UTF_8))
            .as("row %d", n)
            .isEqualTo(valueOf(n));
      }
      assertThat(unknown).isPositive();
    }
  }

  private static byte[] keyOf(int n) {
    return "row%06d".formatted(n).getBytes(UTF_8);
  }

  /** Rows are absent, empty and full in turn. */
  private static @Nullable String valueOf(int n) {
    return n % 3 == 0 ? null : n % 3 == 1 ? "" : ("value " + n).repeat(20);
  }
}
