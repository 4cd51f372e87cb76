package dev.allot.exec.keep;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What one build leaves to the next, besides the records of {@code formats/}. A change here loses
 * every kept task in the upgrade, unless the new build can also read the old layout.
 */
class KeptLayoutTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ':',
      textBlock =
          """
          keep.Holder: SUFFIX=.held ZYGOTE=1 VIGIL=2
          keep.FoundRun: CELLS_ZYGOTE=1 CELL=2 PID_RANGE=3 STDOUT=4 STDERR=8 STEPS=12
          keep.RunSlots: SLOT_BYTES=1073741824
          host.Vigil: FROZEN_AT=0 PATIENCE=16 IN_CHARGE=0 MAY_FREEZE=1
          output.OutputPipe: SHORT=0 LONG=1 SPILLING=2
          cell.CellMaker: CELLS_PREFIX=allot-cells- AWAITED=awaited
          limit.CellGroups: INNER=task
          mount.CellFiles: SCRATCH=scratch IMAGE=image TEMPORARY=tmp
          step.SrunProgram: SOCKET=srun.socket CHUNK_BYTES=32768
          linux.ProxyImage: IDLE_ENTRY=4325376 LIST_ENTRY=16973824 HEADER_BYTES=16
          linux.CallList: CONNECTION=3 CALL_BYTES=48
          """)
  void theConstantsThatTheNextBuildReadsKeepTheirValues(String type, String constants)
      throws ReflectiveOperationException {
    for (String constant : constants.split(" ", -1)) {
      String name = constant.substring(0, constant.indexOf('='));
      Field field = Class.forName("dev.allot.exec." + type).getDeclaredField(name);
      field.setAccessible(true);
      assertThat(name + "=" + field.get(null)).isEqualTo(constant);
    }
  }

  @Test
  void eachSlotKeepsItsPlace() {
    assertThat(Arrays.stream(RunSlots.Slot.values()).map(slot -> slot + "=" + (slot.offset >> 30)))
        .containsAll(
            List.of(
                "BAR=0 BUSY=1 CLAIM=2 PARTS=3 GAUGES=4 PROGRESS=5 OUTCOME=6 MAIN_REPLY=7 LAST_REPLY=8 STEPS=9 ENDING=10"
                    .split(" ")));
  }
}
