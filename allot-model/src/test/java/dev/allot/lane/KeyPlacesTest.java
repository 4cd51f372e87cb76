package dev.allot.lane;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import dev.allot.api.KeyPlaces;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyPlacesTest {
  /** Earlier releases stored keys by Guava's hash, which a client's jar does without. */
  @Test
  void keysStayWhereTheyWereStored() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 10_000; i++) {
      int[] chars = random.ints(i % 40, 0, Character.MAX_VALUE + 1).toArray();
      String key = new String(chars, 0, chars.length);
      int hash = Hashing.murmur3_32_fixed().hashUnencodedChars(key).asInt();

      assertThat(KeyPlaces.of(key, 61)).isEqualTo(Math.floorMod(hash, 61));
    }
  }

  @Test
  void thePythonClientsTestHasTheSamePlaces() {
    assertThat(Stream.of("", "k", "frames:617", "job-1:10000", "é😀"))
        .map(key -> KeyPlaces.of(key, 61))
        .containsExactly(0, 11, 12, 23, 15);
  }
}
