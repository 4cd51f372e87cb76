package dev.allot.bench;

import com.google.common.base.Defaults;
import com.google.common.reflect.Reflection;
import dev.allot.env.Loop;
import dev.allot.env.Runner;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A worker's machine that keeps nothing, is always well, and starts no process. */
record HollowMachine(Loop loop, int slots) implements InvocationHandler {
  private static final long SLOT_MEMORY_MB = 4096;

  <T> T as(Class<T> part) {
    return Reflection.newProxy(part, this);
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object[] given) throws Throwable {
    switch (method.getName()) {
      case "write", "reserve", "stamp" -> loop.afterMicros(0, (Runnable) given[given.length - 1]);
      case "rehearse" ->
          loop.afterMicros(0, () -> ((LongConsumer) given[0]).accept(HollowRun.LAUNCH_MICROS));
      case "checkAccounts" -> loop.afterMicros(0, () -> callback(given[1]).accept(List.of()));
      case "readOutput" -> loop.afterMicros(0, () -> callback(given[2]).accept(null));
      default -> {}
    }
    return switch (method.getName()) {
      case "start" -> new HollowRun(loop, (Runner.Launch) given[0], callback(given[1])::accept);
      case "memoryMb" -> SLOT_MEMORY_MB * slots;
      case "canSlow" -> true;
      default ->
          method.isDefault()
              ? InvocationHandler.invokeDefault(proxy, method, given)
              : Defaults.defaultValue(method.getReturnType());
    };
  }

  @SuppressWarnings("unchecked") // The method's name tells the type.
  private static Consumer<@Nullable Object> callback(Object given) {
    return (Consumer<@Nullable Object>) given;
  }
}
