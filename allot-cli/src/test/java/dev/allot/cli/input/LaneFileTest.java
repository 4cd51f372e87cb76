package dev.allot.cli.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ApiException;
import dev.allot.api.Lanes;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LaneFileTest {
  private static final String CLEAN =
      """
      lanes:
        web:
          weight: 3
          lanes:
            ads: {weight: 0.5, cap: 4, paused: true}
      """;
  private static final Lanes TREE =
      new Lanes(
          Map.of(
              "web", Lanes.Node.group(3, Map.of("ads", new Lanes.Node(0.5, 4, true, null, null)))));

  private final StringWriter warnings = new StringWriter();

  @TempDir Path dir;

  @Test
  void readsThatALaneIsNeverSlowed() throws IOException {
    Path file = Files.writeString(dir.resolve("f"), "lanes: {a: {weight: 1, suspend: no}}");

    assertThat(LaneFile.read(file, new PrintWriter(warnings)).lanes())
        .containsEntry("a", Lanes.Node.of(1).withSuspend(false));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        CLEAN,
        "```yaml\n" + CLEAN + "```\n",
        "// teams\nlanes:\n\tweb:\n\t\tweight: 3\n\t\tlanes:\n\t\t\tads: {weight: 0.5, cap: 4, paused: true}\n",
        "\ufeff---\r\n# teams\r\nlanes:\r\n web:\r\n  weight:\u00a0'3'\r\n  lanes: {ads: {weight: .5, cap: 4.0, paused: yes}}",
        "{\"lanes\":{\"web\":{\"weight\":3,\"cap\":null,\"lanes\":{\"ads\":{\"weight\":5e-1,\"cap\":4,\"paused\":true}}}}}",
        "{\n\t\"lanes\":\t{\n\t\t\"web\": {\"weight\": 3, \"lanes\": {\n\t\t\t\"ads\": {\"weight\": 0.5, \"cap\": 4, \"paused\": true}}}\n\t}\n}\n"
      })
  void readsTheSameTreeHoweverItIsSpelled(String text) throws IOException {
    assertThat(read(text.getBytes(UTF_8))).isEqualTo(TREE);
  }

  @Test
  void readsWhatWindowsSavesAsUnicode() throws IOException {
    assertThat(read(("\ufeff" + CLEAN).getBytes(StandardCharsets.UTF_16LE))).isEqualTo(TREE);
  }

  @Test
  void doesNotGuessHowWideATabIsBesideSpaces() {
    assertThatThrownBy(() -> read("lanes:\n  a:\n\tweight: 1\n".getBytes(UTF_8)))
        .hasMessageContaining("line 3")
        .hasMessageContaining("TAB");
  }

  @Test
  void takesNamesInAnyScript() throws IOException {
    assertThat(
            read("lanes: {हिन्दी: {weight: 1}, cafe\u0301: {weight: 1}}".getBytes(UTF_8)).lanes())
        .containsOnlyKeys("हिन्दी", "cafe\u0301");
  }

  @Test
  void mergesAnAnchorIntoALaterLane() throws IOException {
    String text =
        "retention: 30d\nlanes: {a: &a {weight: 2, time_limit: 1h}, b: {<<: *a, account: etl}}";
    Lanes.Node a = Lanes.Node.of(2).withTimeLimit("1h");

    assertThat(read(text.getBytes(UTF_8)))
        .isEqualTo(new Lanes(Map.of("a", a, "b", a.withAccount("etl")), "30d"));
    assertThat(warnings.toString()).isEmpty();
  }

  @Test
  void warnsOfACapAboveOneFurtherUp() throws IOException {
    String text =
        """
        lanes:
          a:
            weight: 1
            cap: 10
            lanes:
              b: {weight: 1, lanes: {c: {weight: 1, cap: 11}, d: {weight: 1, cap: 10}}}
        """;
    read(text.getBytes(UTF_8));

    assertThat(warnings.toString())
        .hasLineCount(1)
        .contains("line 6: a/b/c: its cap of 11", "10 on a");
  }

  @Test
  void keepsNamesThatLookLikeOtherValues() throws IOException {
    assertThat(
            read("lanes: {007: {weight: 1}, no: {weight: 1}, null: {weight: 1}}".getBytes(UTF_8))
                .lanes())
        .containsOnlyKeys("007", "no", "null");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lanes:; a: {weight: 1}; a: {weight: 2}            | 3 | appears twice; the first is on line 2
          lanes:; a:;  wieght: 1                            | 3 | unknown key 'wieght'
          lanes:; a:;  weight: 1,5                          | 3 | weight must be a number, not '1,5'
          lanes:; a:;  weight: 1;  cap: 2.5                 | 4 | cap must be a whole number
          lanes:; a:;  weight: 1;  cap:                     | 4 | cap must be a whole number
          lanes:; a: {weight: 1}; b:                        | 3 | b needs a weight
          lanes:; a: 3                                      | 2 | a needs a weight
          lanes:; a:;  weight: 1;  lanes:;   b: {weight: 0} | 5 | a/b: weight
          lanes:; a: {weight: 1}; b c: {weight: 1}          | 3 | b c:
          lanes:; - a                                       | 2 | pairs
          lanes:; a: {weight: 1; b: {weight: 1}             | 3 | expected
          lanes: &all; a: {weight: 1, lanes: *all}          | 2 | *all is inside what it stands for
          lanes:; a: &a {<<: *a, weight: 1}                 | 2 | *a is inside what it stands for
          lanes:; a: &a {weight: 1, lanes: {b: {<<: *a}}}   | 2 | *a is inside what it stands for
          lanes:; a: {weight: 1, time_limit: 600}           | 2 | a: time_limit must be a time
          lanes:; a: {weight: 1, account: 'a b'}            | 2 | a: account must be
          lanes:; a: {weight: 1};retention: 1s              | 3 | retention: must be a time from 10s
          lanes:; a: {weight: 1};partial: true              | 3 | one team's part
          lanes:; \u00e9: {weight: 1}; e\u0301: {weight: 1} | 3 | the same name
          teams: {}                                         | 1 | unknown key 'teams'
          lanes: {}                                         | 1 | at least one
          """)
  void anErrorNamesItsLineAndCause(String lines, int line, String cause) {
    assertThatThrownBy(() -> read(lines.replace(';', '\n').getBytes(UTF_8)))
        .isInstanceOf(ApiException.class)
        .hasMessageContaining("lanes.yaml, line " + line + ": ")
        .hasMessageContaining(cause);
  }

  private Lanes read(byte[] bytes) throws IOException {
    return LaneFile.read(
        Files.write(dir.resolve("lanes.yaml"), bytes), new PrintWriter(warnings, true));
  }
}
