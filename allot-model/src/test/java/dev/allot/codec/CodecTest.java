package dev.allot.codec;

import static com.google.common.base.Preconditions.checkArgument;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.Lanes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CodecTest {
  record Earlier(int lane) {}

  record Later(int lane, double slots, boolean heldUp) {}

  record EarlierReport(List<Earlier> lanes, long version) {}

  record LaterReport(List<Later> lanes, long version, long addedMs) {}

  @Test
  void componentsAddedAtTheEndAreAbsentFromOlderDataAndNeverDropped() {
    EarlierReport earlier = new EarlierReport(List.of(new Earlier(1), new Earlier(2)), 7);
    LaterReport later =
        new LaterReport(List.of(new Later(1, 2, true), new Later(2, 3, true)), 7, 9);

    assertThatThrownBy(() -> Codec.PLAIN.decode(Codec.PLAIN.encode(later), EarlierReport.class))
        .matches(Codec::isOfALaterLevel);
    assertThat(Codec.PLAIN.decode(Codec.PLAIN.encode(earlier), LaterReport.class))
        .isEqualTo(new LaterReport(List.of(new Later(1, 0, false), new Later(2, 0, false)), 7, 0));
  }

  private record Scalars(
      boolean flag,
      byte tiny,
      char letter,
      short small,
      int number,
      long large,
      float rough,
      double fine) {}

  record Texts(Map<String, String> byName, String text) {}

  /** A row that could be written and not read would quarantine its shard. */
  @Test
  void whateverCanBeWrittenCanBeRead() {
    var texts = new Texts(Map.of("日".repeat(100_000), "x"), "x".repeat(21_000_000));

    assertThat(Codec.PLAIN.decode(Codec.PLAIN.encode(texts), Texts.class).equals(texts)).isTrue();
  }

  @Test
  void aLongTextThatJacksonStoredInChunksIsRead() throws IOException {
    var texts = new Texts(Map.of("é".repeat(9_000), ""), "a😀".repeat(9_000));
    byte[] stored = Codec.format().build().writeValueAsBytes(texts);

    assertThat(Codec.PLAIN.decode(stored, Texts.class)).isEqualTo(texts);
  }

  record Mixed(Map<Integer, String> rare, List<Scalars> alsoRare, String after) {}

  @Test
  void whatFollowsARareTypeIsRead() {
    var scalars = new Scalars(true, (byte) -1, 'x', (short) 300, 7, 1L << 40, 0.5f, 0.1);
    var mixed = new Mixed(Map.of(1, "a"), List.of(scalars, scalars), "b");

    assertThat(Codec.PLAIN.decode(Codec.PLAIN.encode(mixed), Mixed.class)).isEqualTo(mixed);
  }

  /** Cursors come from clients. */
  @Test
  void anyWrongByteGivesAValueOrBadInput() {
    byte[] right =
        Codec.PLAIN.encode(new LaterReport(List.of(new Later(1, 2, true)), 1L << 40, -9));
    int refused = 0;
    for (int change = 0; change < 256 * right.length; change++) {
      byte[] wrong = right.clone();
      wrong[change / 256] = (byte) change;
      try {
        assertThat(Codec.PLAIN.decode(wrong, LaterReport.class)).isNotNull();
      } catch (UncheckedIOException _) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(256);
  }

  record Checked(int lane) {
    Checked {
      checkArgument(lane >= 0, "no such lane");
    }
  }

  @Test
  void aPrivateRecordOfEveryPrimitiveGetsJacksonsOwnBytes() throws IOException {
    var scalars = new Scalars(true, (byte) -1, 'x', (short) 300, 7, 1L << 40, 0.5f, 0.1);
    Codec.PLAIN.prepare(List.of(Scalars.class));
    byte[] bytes = Codec.PLAIN.encode(scalars);

    assertThat(bytes).isEqualTo(Codec.format().build().writeValueAsBytes(scalars));
    assertThat(Codec.PLAIN.decode(bytes, Scalars.class)).isEqualTo(scalars);
  }

  @Test
  void valuesThatARecordRefusesAreBadInput() {
    byte[] bytes = Codec.PLAIN.encode(new Earlier(-1));

    assertThatThrownBy(() -> Codec.PLAIN.decode(bytes, Checked.class))
        .isInstanceOf(UncheckedIOException.class)
        .hasRootCauseMessage("no such lane");
  }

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
