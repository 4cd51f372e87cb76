package dev.allot.exec.isolation;

import dev.allot.exec.LifetimeTest;
import dev.allot.exec.SurroundingsTest;
import dev.allot.exec.TestRunner;
import dev.allot.exec.account.TaskUsersTest;
import dev.allot.exec.cell.CommandTest;
import dev.allot.exec.limit.CeilingTest;
import dev.allot.exec.limit.LimitsTest;
import dev.allot.exec.limit.PriorityTest;
import org.junit.jupiter.api.Nested;

/** A host without namespaces, and most often without cgroups, keeps the same promises. */
class LandlockTest {
  @Nested
  class Secrets extends IsolationTest {
    @Override
    public Isolation isolation() {
      return Isolation.LANDLOCK;
    }
  }

  @Nested
  class Surroundings extends SurroundingsTest {
    @Override
    public Isolation isolation() {
      return Isolation.LANDLOCK;
    }
  }

  @Nested
  class Users extends TaskUsersTest {
    @Override
    public Isolation isolation() {
      return Isolation.LANDLOCK;
    }
  }

  @Nested
  class Lifetime extends LifetimeTest {
    @Override
    public TestRunner.Means means() {
      return new TestRunner.Means(Isolation.LANDLOCK, false);
    }

    @Override
    public Isolation isolation() {
      return Isolation.LANDLOCK;
    }
  }

  @Nested
  class Commands extends CommandTest {
    @Override
    public TestRunner.Means means() {
      return new TestRunner.Means(Isolation.LANDLOCK, false);
    }

    @Override
    public Isolation isolation() {
      return Isolation.LANDLOCK;
    }
  }

  @Nested
  class Limits extends LimitsTest {
    @Override
    public TestRunner.Means means() {
      return new TestRunner.Means(Isolation.LANDLOCK, false);
    }

    @Override
    public Isolation isolation() {
      return Isolation.LANDLOCK;
    }
  }

  @Nested
  class Ceilings extends CeilingTest {
    @Override
    public TestRunner.Means means() {
      return new TestRunner.Means(Isolation.LANDLOCK, false);
    }

    @Override
    public Isolation isolation() {
      return Isolation.LANDLOCK;
    }
  }

  @Nested
  class Priority extends PriorityTest {
    @Override
    public Isolation isolation() {
      return Isolation.LANDLOCK;
    }
  }
}
