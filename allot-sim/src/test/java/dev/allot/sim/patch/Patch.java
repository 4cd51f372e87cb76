package dev.allot.sim.patch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.errorprone.annotations.Immutable;
import java.util.Map;

/** Edits to one source file of the peer: each piece of right code, and what replaces it. */
@Immutable
public record Patch(String file, ImmutableMap<String, String> edits) {
  public Patch(String file, String right, String wrong) {
    this(file, ImmutableMap.of(right, wrong));
  }

  String applyTo(String source) {
    String patched = source;
    for (Map.Entry<String, String> edit : edits.entrySet()) {
      assertThat(Splitter.on(edit.getKey()).splitToList(source).size() - 1)
          .as("places for '%s' in %s", edit.getKey(), file)
          .isOne();
      patched = patched.replace(edit.getKey(), edit.getValue());
    }
    return patched;
  }
}
