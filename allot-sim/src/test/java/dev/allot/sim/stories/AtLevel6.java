package dev.allot.sim.stories;

import dev.allot.env.Release;
import dev.allot.sim.pool.SimulatedHost;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestInstanceFactoryContext;
import org.junit.jupiter.api.extension.TestInstancePreConstructCallback;
import org.junit.platform.commons.support.AnnotationSupport;

/**
 * Plays a story in a pool whose upgrade is unfinished. There a job may still grow after it is
 * followed, span lanes, and be resumed after a cancel. These stories go when level 6 does.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.METHOD, ElementType.TYPE})
public @interface AtLevel6 {
  /** It is registered for all tests, as their stages are made with their instances. */
  final class Switch implements TestInstancePreConstructCallback, AfterEachCallback {
    private static final ThreadLocal<Boolean> ON = ThreadLocal.withInitial(() -> false);

    static void applyTo(SimulatedHost host) {
      if (ON.get()) {
        host.install(() -> new Release("earlier", 6, 6));
      }
    }

    @Override
    public ExtensionContextScope getTestInstantiationExtensionContextScope(ExtensionContext root) {
      return ExtensionContextScope.TEST_METHOD;
    }

    @Override
    public void preConstructTestInstance(TestInstanceFactoryContext how, ExtensionContext test) {
      ON.set(
          AnnotationSupport.isAnnotated(test.getTestMethod(), AtLevel6.class)
              || AnnotationSupport.isAnnotated(test.getTestClass(), AtLevel6.class));
    }

    @Override
    public void afterEach(ExtensionContext test) {
      ON.remove();
    }
  }
}
