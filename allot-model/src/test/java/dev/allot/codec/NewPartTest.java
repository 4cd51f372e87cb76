package dev.allot.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Since;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class NewPartTest {
  enum Colour {
    RED,
    @Since(7)
    BLUE
  }

  record Item(Colour colour, @Since(6) @Nullable Boolean giftWrap) {}

  @Since(6)
  record Coupon() {}

  record Order(Map<String, List<Object>> itemsByShop) {}

  @Test
  void aComponentIsNewOnlyIfItIsSetAndItsLevelIsAhead() {
    Order order = orderOf(new Item(Colour.RED, false));

    assertThat(NewPart.in(order, 5)).isEqualTo(new NewPart("items_by_shop.corner[1].gift_wrap", 6));
    assertThat(NewPart.in(order, 6)).isNull();
  }

  @Test
  void recordsAndConstantsCanBeNewToo() {
    assertThat(NewPart.in(orderOf(new Coupon()), 5))
        .isEqualTo(new NewPart("items_by_shop.corner[1]", 6));
    assertThat(NewPart.in(new Item[] {new Item(Colour.BLUE, null)}, 6))
        .isEqualTo(new NewPart("[0].colour", 7));
  }

  private static Order orderOf(Object last) {
    return new Order(Map.of("corner", List.of(new Item(Colour.RED, null), last)));
  }
}
