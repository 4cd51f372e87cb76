package dev.allot.gateway.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ApiException;
import dev.allot.api.Since;
import dev.allot.env.Release;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class NewOptionsTest {
  private static final int LEVEL = Release.FIRST_LEVEL;

  record Options(@Since(LEVEL) @Nullable String newThing) {}

  @Test
  void anOptionIsRefusedByNameUntilItsLevel() {
    assertThat(NewOptions.allowed(new Options(null), LEVEL - 1)).isTrue();
    assertThat(NewOptions.allowed(new Options("set"), LEVEL)).isTrue();
    assertThatThrownBy(() -> NewOptions.require(new Options("set"), LEVEL - 1))
        .isInstanceOf(ApiException.class)
        .hasMessageContainingAll("new_thing: needs level " + LEVEL, "allot upgrade finish");
  }
}
