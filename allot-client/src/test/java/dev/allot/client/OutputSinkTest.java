package dev.allot.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutputSinkTest {
  private final ByteArrayOutputStream out = new ByteArrayOutputStream();

  @ParameterizedTest
  @ValueSource(strings = {"abc|abcde", "abc|a|ab,cd,e", "|abcde", "abcde|abcde", "ab|abcd|a,bcde"})
  void attemptsThatAgreeGiveOneCopy(String attempts) throws IOException {
    play(OutputSink.oneCopy(out), attempts);

    assertThat(out.toString(UTF_8)).isEqualTo("abcde");
  }

  @ParameterizedTest
  @ValueSource(strings = {"abc|abXde", "abc|ab", "abc|"})
  void anAttemptThatDisagreesIsAFailure(String attempts) {
    assertThatThrownBy(() -> play(OutputSink.oneCopy(out), attempts))
        .isInstanceOf(OutputLostException.class);
    assertThat(out.toString(UTF_8)).isEqualTo("abc");
  }

  @Test
  void aStreamThatCanBeRewoundGetsTheLastAttempt() throws IOException {
    OutputSink.Rewind rewind =
        bytes -> {
          assertThat(bytes).isEqualTo(out.size());
          out.reset();
          return true;
        };
    play(OutputSink.oneCopy(out, rewind), "abc|wxyz|x,y");

    assertThat(out.toString(UTF_8)).isEqualTo("xy");
  }

  @Test
  void aSpoolGivesTheLastAttempt() throws IOException {
    play(OutputSink.lastAttempt(out), "abc|x,y");

    assertThat(out.toString(UTF_8)).isEqualTo("xy");
  }

  /** A bar parts attempts, and a comma their pieces. */
  private static void play(OutputSink sink, String script) throws IOException {
    try (sink) {
      String[] attempts = script.split("\\|", -1);
      for (int i = 0; i < attempts.length; i++) {
        if (i > 0) {
          sink.restart(i + 1);
        }
        for (String piece : attempts[i].split(",", -1)) {
          sink.write(piece.getBytes(UTF_8));
        }
      }
      sink.finish();
    }
  }
}
