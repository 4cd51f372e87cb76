package dev.allot.exec.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RightOfWayTest {
  private final List<DesiredState> borrowers = new ArrayList<>();
  private final List<DesiredState> all = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {16, 128})
  void eachStartWakesOneThreadOnAMachineOfAnySize(int slots) {
    fill(slots);

    assertThat(start(1, slots)).hasSize(1);
    assertThat(start(1, slots)).hasSize(1);
    assertThat(start(4, slots)).hasSize(4);
  }

  @Test
  void aTaskThatSleepsHasLeftACoreAlready() {
    fill(16);
    borrowers.getLast().setAsleep(true);

    assertThat(start(1, 16)).isEmpty();
  }

  @Test
  void withMoreSlotsThanCoresAllThatComputeStepBack() {
    fill(16);
    borrowers.subList(6, 16).forEach(run -> run.setAsleep(true));

    assertThat(start(1, 4)).containsExactlyElementsOf(borrowers.subList(0, 6));
  }

  private void fill(int slots) {
    for (int i = 0; i < slots; i++) {
      borrowers.add(new DesiredState(1));
    }
    all.addAll(borrowers);
  }

  /** The borrowers make room in equal parts. Answers those that were woken for it. */
  private List<DesiredState> start(int slots, int cores) {
    all.add(new DesiredState(slots));
    borrowers.forEach(run -> run.setSpeed(run.givenSlots() - (double) slots / borrowers.size()));
    List<DesiredState> woken = RightOfWay.toWake(all, cores);
    woken.forEach(DesiredState::wake);
    return woken;
  }
}
