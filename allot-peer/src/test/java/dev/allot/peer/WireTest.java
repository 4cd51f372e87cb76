package dev.allot.peer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.env.Envelope;
import dev.allot.env.Message;
import dev.allot.env.PeerId;
import dev.allot.lane.LaneTree;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.task.WorkerMessage;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every message reads back as it was written. */
class WireTest {
  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void everyMessageSurvivesTheCodec() throws ReflectiveOperationException {
    // Membership's messages carry whole views, which the simulator's swarm sends through the codec.
    for (Class<?> family :
        Wire.FAMILIES.stream().filter(each -> !each.equals(MembershipMessage.class)).toList()) {
      for (int i = 0; i < 300; i++) {
        Envelope sent = new Envelope(new PeerId(1), new PeerId(2), (Message) any(family));

        Envelope received = Wire.CODEC.decode(Wire.CODEC.encode(sent), Envelope.class);

        assertThat(received).usingRecursiveComparison().isEqualTo(sent);
      }
    }
  }

  private Object any(Type type) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType generic) {
      Type[] parts = generic.getActualTypeArguments();
      if (generic.getRawType().equals(Map.class)) {
        return parts[1].equals(Lanes.Node.class) ? Map.of() : Map.of(any(parts[0]), any(parts[1]));
      }
      return generic.getRawType().equals(Set.class)
          ? Set.of(any(parts[0]))
          : List.of(any(parts[0]));
    }
    Class<?> raw = (Class<?>) type;
    if (raw.isSealed() && raw.isInterface()) {
      return any(oneOf(raw.getPermittedSubclasses()));
    }
    return raw.isRecord() ? anyRecord(raw) : anyValue(raw);
  }

  private Object anyRecord(Class<?> type) throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    Object[] values = new Object[components.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = any(components[i].getGenericType());
    }
    var constructor =
        type.getDeclaredConstructor(
            Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    return constructor.newInstance(values);
  }

  private Object anyValue(Class<?> type) throws ReflectiveOperationException {
    return switch (type.getSimpleName()) {
      case "int", "Integer" -> random.nextInt(1, 1_000);
      case "long", "Long" -> random.nextLong();
      case "double", "Double" -> random.nextDouble();
      case "float" -> random.nextFloat();
      case "boolean", "Boolean" -> random.nextBoolean();
      case "String" -> "t\u00e9xt" + random.nextInt();
      case "byte[]" -> new byte[] {1, 2, (byte) random.nextInt()};
      case "long[]" -> new long[] {1, random.nextLong()};
      case "Message" -> any(WorkerMessage.class);
      case "AgreedView" -> null;
      case "LaneTree" ->
          LaneTree.of(new Lanes(Map.of("a", new Lanes.Node(1, 2, true, null, null))), 4);
      default -> oneOf(requireNonNull(type.getEnumConstants(), type.getName()));
    };
  }

  private <T> T oneOf(T[] choices) {
    return choices[random.nextInt(choices.length)];
  }
}
