package dev.allot.exec.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Runner.Rank;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BuildLineTest {
  private final BuildLine line = new BuildLine(2, Duration.ofMillis(1));

  @Test
  void backlogsLeaveAPlaceForAnUrgentBuild() {
    assertThat(line.join(Rank.BACKLOG).called()).isTrue();
    assertThat(line.join(Rank.BACKLOG).called()).isFalse();
    assertThat(line.join(Rank.SURE).called()).isTrue();
    assertThat(line.join(Rank.SURE).called()).isFalse();
  }

  @Test
  void theMoreUrgentGoesFirstAndThenTheOlder() {
    BuildLine.Turn first = line.join(Rank.BACKLOG);
    BuildLine.Turn older = line.join(Rank.BACKLOG);
    BuildLine.Turn newer = line.join(Rank.BACKLOG);
    BuildLine.Turn modest = line.join(Rank.MODEST);

    first.close();
    assertThat(modest.called()).isTrue();
    assertThat(older.called()).isFalse();
    modest.close();
    assertThat(older.called()).isTrue();
    assertThat(newer.called()).isFalse();
  }

  @Test
  void aBuildThatHangsHoldsNoOtherUpForGood() throws IOException {
    BuildLine.Turn hanging = line.join(Rank.BACKLOG);
    try (BuildLine.Turn next = line.join(Rank.BACKLOG)) {
      next.await();
    }
    hanging.close();

    assertThat(line.join(Rank.BACKLOG).called()).isTrue();
    assertThat(line.join(Rank.BACKLOG).called()).isFalse();
  }
}
