package dev.allot.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CodecTest {
  @Test
  void aTreeOfLanesSurvivesAtAnyDepth() {
    Map<String, Lanes.Node> level = Map.of("leaf", new Lanes.Node(1, 4, true, 2, null, 10L));
    for (int depth = 0; depth < 3; depth++) {
      level = Map.of("group", Lanes.Node.group(3, level));
    }
    Lanes lanes = new Lanes(level);
    assertThat(Codec.PLAIN.decode(Codec.PLAIN.encode(lanes), Lanes.class)).isEqualTo(lanes);
  }
}
