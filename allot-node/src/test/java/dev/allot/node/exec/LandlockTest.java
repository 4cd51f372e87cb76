package dev.allot.node.exec;

import org.junit.jupiter.api.Nested;

/** A host without namespaces, and most often without cgroups, keeps the same promises. */
class LandlockTest {
  @Nested
  class Secrets extends IsolationTest {
    @Override
    Isolation isolation() {
      return Isolation.LANDLOCK;
    }
  }

  @Nested
  class Surroundings extends SurroundingsTest {
    @Override
    Isolation isolation() {
      return Isolation.LANDLOCK;
    }
  }

  @Nested
  class Users extends TaskUsersTest {
    @Override
    Isolation isolation() {
      return Isolation.LANDLOCK;
    }
  }

  @Nested
  class Lifetime extends LifetimeTest {
    @Override
    TestRunner.Means means() {
      return new TestRunner.Means(Isolation.LANDLOCK, false);
    }

    @Override
    Isolation isolation() {
      return Isolation.LANDLOCK;
    }
  }

  @Nested
  class Commands extends CommandTest {
    @Override
    TestRunner.Means means() {
      return new TestRunner.Means(Isolation.LANDLOCK, false);
    }

    @Override
    Isolation isolation() {
      return Isolation.LANDLOCK;
    }
  }

  @Nested
  class Limits extends LimitsTest {
    @Override
    TestRunner.Means means() {
      return new TestRunner.Means(Isolation.LANDLOCK, false);
    }

    @Override
    Isolation isolation() {
      return Isolation.LANDLOCK;
    }
  }

  @Nested
  class Ceilings extends CeilingTest {
    @Override
    TestRunner.Means means() {
      return new TestRunner.Means(Isolation.LANDLOCK, false);
    }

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
