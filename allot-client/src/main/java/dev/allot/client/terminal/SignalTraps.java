package dev.allot.client.terminal;

import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;

/**
 * Handles signals until it is closed. The JDK's one way to do so is {@code sun.misc.Signal}, and
 * naming that in code gives a warning that cannot be turned off.
 */
public final class SignalTraps implements AutoCloseable {
  private final Map<String, Object> earlier = new HashMap<>();

  /** The action runs on a new thread each time. A signal that the caller ignores stays ignored. */
  public void trap(String name, Runnable action) {
    try {
      Class<?>[] handler = {Class.forName("sun.misc.SignalHandler")};
      Object trap =
          Proxy.newProxyInstance(
              SignalTraps.class.getClassLoader(),
              handler,
              (_, method, arguments) -> {
                if (method.getDeclaringClass() == Object.class) {
                  return method.invoke(action, arguments);
                }
                action.run();
                return null;
              });
      earlier.put(name, set(name, trap));
    } catch (ReflectiveOperationException _) {
      // This JVM keeps the signal to itself, as under -Xrs.
    }
  }

  private static Object set(String name, Object handler) throws ReflectiveOperationException {
    Class<?> signal = Class.forName("sun.misc.Signal");
    Method handle = signal.getMethod("handle", signal, Class.forName("sun.misc.SignalHandler"));
    return handle.invoke(null, signal.getConstructor(String.class).newInstance(name), handler);
  }

  @Override
  public void close() {
    try {
      for (Map.Entry<String, Object> trap : earlier.entrySet()) {
        var _ = set(trap.getKey(), trap.getValue());
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("a trap that was set can be taken back", e);
    }
  }
}
