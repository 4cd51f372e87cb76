package dev.allot.node.exec;

import org.junit.jupiter.api.Nested;

/** A host without namespaces keeps the same promises. */
class LandlockTest {
  @Nested
  class Secrets extends IsolationTest {
    @Override
    Isolation isolation() {
      return Isolation.LANDLOCK;
    }
  }

  @Nested
  class Lifetime extends LifetimeTest {
    @Override
    Isolation isolation() {
      return Isolation.LANDLOCK;
    }
  }

  @Nested
  class Commands extends CommandTest {
    @Override
    Isolation isolation() {
      return Isolation.LANDLOCK;
    }
  }

  @Nested
  class Priority extends PriorityTest {
    @Override
    Isolation isolation() {
      return Isolation.LANDLOCK;
    }
  }
}
