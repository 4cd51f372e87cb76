package dev.allot.gateway.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.shard.model.ResultBlock;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageResultsTest {
  @ParameterizedTest
  @CsvSource({", true", "mine, true", "other, false"})
  void theProtocolLearnsWhetherThereAreAnyWithoutDecoding(String job, boolean any) {
    PageResults page = new PageResults(job);
    byte[] undecodable = {-1};
    page.addAll(
        List.of(new ResultBlock.LaneResults(1, undecodable, 1, List.of("mine"), true, null)));

    assertThat(page.search()).isTrue();
    assertThat(page.any()).isEqualTo(any);
  }
}
