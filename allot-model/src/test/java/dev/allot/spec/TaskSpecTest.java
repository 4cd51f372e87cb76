package dev.allot.spec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.JobInput;
import dev.allot.api.TaskRequest;
import dev.allot.codec.Codec;
import dev.allot.env.Runner;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A field that is added to a request, and forgotten on its way, fails here. */
class TaskSpecTest {
  private static final TaskRequest EMPTY = TaskRequest.builder("a").build();

  /** They speak of the submission, and not of the task. */
  private static final Set<String> NOT_KEPT = Set.of("firstSender", "jobSize");

  private static final Set<String> NOT_COMPARED =
      Set.of("lane", "key", "followed", "position", "hold", "beginAtMs", "notifyTo", "notifyOn");

  static Stream<RecordComponent> keptFields() {
    return Arrays.stream(TaskRequest.class.getRecordComponents())
        .filter(field -> !NOT_KEPT.contains(field.getName()));
  }

  @ParameterizedTest
  @MethodSource("keptFields")
  void aFieldIsShownAsItWasSentAndTellsTasksApart(RecordComponent field) throws Exception {
    TaskRequest.Builder builder = EMPTY.toBuilder();
    TaskRequest.Builder.class
        .getMethod(field.getName(), field.getType())
        .invoke(builder, valueOf(field));
    TaskRequest sent = builder.build();
    TaskSpec stored = Codec.PLAIN.decode(Codec.PLAIN.encode(TaskSpec.of(sent)), TaskSpec.class);

    assertThat(sent).isNotEqualTo(EMPTY).isEqualTo(sent.toBuilder().build());
    assertThat(stored.toRequest()).isEqualTo(sent);
    assertThat(TaskDigest.of(stored) == TaskDigest.of(TaskSpec.of(EMPTY)))
        .isEqualTo(NOT_COMPARED.contains(field.getName()));
  }

  @Test
  void aLaunchNamesEveryKindOfDeviceThatItsPeerHas() {
    Map<String, List<String>> devices = Map.of("gpu", List.of("1", "0"), "fpga", List.of());

    assertThat(
            Runner.Launch.of("t", 0, 1, TaskSpec.of(EMPTY), 1, devices, 0, null, 64)
                .deviceVariables())
        .isEqualTo(
            Map.of(
                "CUDA_VISIBLE_DEVICES",
                "1,0",
                "ALLOT_DEVICES_GPU",
                "1,0",
                "ALLOT_DEVICES_FPGA",
                ""));
  }

  /** One that is not the field's default. */
  private static Object valueOf(RecordComponent field) {
    return switch (field.getType().getSimpleName()) {
      case "String" -> "text";
      case "Integer" -> 7;
      case "Long" -> 7L;
      case "Boolean" -> !field.getName().equals("suspend");
      case "List" -> List.of(field.getName().equals("inputFrom") ? JobInput.of("text") : "text");
      case "Map" -> field.getName().equals("devices") ? Map.of("gpu", 1) : Map.of("A", "b");
      default -> throw new AssertionError("no sample value for " + field);
    };
  }
}
