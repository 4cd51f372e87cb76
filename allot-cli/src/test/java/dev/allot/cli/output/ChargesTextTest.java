package dev.allot.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Charges;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChargesTextTest {
  @Test
  void csvHasNoSumsThatLackAShard() {
    assertThat(csv(List.of()).lines()).hasSize(2);
    assertThat(csv(List.of(7)).lines()).singleElement().asString().startsWith("lane,");
  }

  private static String csv(List<Integer> unreachable) {
    var text = new StringWriter();
    var rows = List.of(new Charges.Row("a", null, null, 1, 2, 3));
    ChargesText.printCsv(
        new Charges(0, 1, rows, unreachable), Charges.By.LANE, new PrintWriter(text));
    return text.toString();
  }
}
