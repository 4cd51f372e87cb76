package dev.allot.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.allot.view.Amendment;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Two releases can share a pool only if each reads the other's records, and loses nothing. */
class UnknownComponentsTest {
  record Earlier(int lane) {}

  record Later(int lane, @Nullable Object added) {}

  record EarlierEmpty() {}

  record LaterEmpty(@Nullable Object added) {}

  @JsonFormat(shape = JsonFormat.Shape.OBJECT)
  record EarlierByName(int lane) {}

  @JsonFormat(shape = JsonFormat.Shape.OBJECT)
  record LaterByName(int lane, @Nullable Object added) {}

  @Test
  void aNewComponentThatIsNullIsReadBothWays() {
    Map.<Record, Record>of(
            new Earlier(1),
            new Later(1, null),
            new EarlierEmpty(),
            new LaterEmpty(null),
            new EarlierByName(1),
            new LaterByName(1, null))
        .forEach(
            (earlier, later) -> {
              assertThat(read(later, earlier.getClass())).isEqualTo(earlier);
              assertThat(read(earlier, later.getClass())).isEqualTo(later);
            });
  }

  @Test
  void anyOtherValueIsRefused() {
    for (Object value : List.of("text", 0, false, List.of())) {
      assertIsRefused(new Later(1, value), Earlier.class);
      assertIsRefused(new LaterEmpty(value), EarlierEmpty.class);
      assertIsRefused(new LaterByName(1, value), EarlierByName.class);
    }
  }

  @Test
  void soIsAnUnknownKindOfRecord() {
    assertIsRefused(List.of("Unheard", List.of()), Amendment.class);
  }

  private static void assertIsRefused(Object later, Class<?> earlier) {
    assertThatThrownBy(() -> read(later, earlier)).as("%s", later).matches(Codec::isOfALaterLevel);
  }

  private static Object read(Object value, Class<?> as) {
    return Codec.PLAIN.decode(Codec.PLAIN.encode(value), as);
  }
}
