package dev.allot.node.exec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;

class CellOutputTest {
  private static final String MARK = "0123456789abcdef";

  @Test
  void theReportIsFoundWhereverReadsSplitIt() throws IOException {
    for (int length = CellOutput.BUFFER_BYTES - 50; length <= CellOutput.BUFFER_BYTES; length++) {
      String printed = "x".repeat(length);
      InputStream pipe = new ByteArrayInputStream((printed + MARK + "007+").getBytes(UTF_8));
      StringBuilder seen = new StringBuilder();

      assertThat(CellOutput.copy(pipe, MARK, bytes -> seen.append(UTF_8.decode(bytes))))
          .isEqualTo(new CellOutput.End(7, true));
      assertThat(seen.toString()).isEqualTo(printed);
    }
  }
}
