package dev.allot.sim;

import static dev.allot.workload.format.Workload.micros;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.workload.format.Fault;
import dev.allot.workload.format.Span;
import dev.allot.workload.history.History;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each task is asked about or ordered after 1 s, and starts after 10 s. The owner's term is 5. */
class InsideWatchTest {
  private final InsideWatch.Course course = new InsideWatch.Course();

  @ParameterizedTest
  @CsvSource({"20, true", "9.1, true", "8.9, false"})
  void anOrderIsInDoubtOnlyWhileItsWorkerIsHidden(double workerBackS, boolean excused) {
    course.orders.add(new InsideWatch.Order(micros(1), "worker"));

    assertThat(inDoubt(20, workerBackS)).isEqualTo(excused);
  }

  @ParameterizedTest
  @CsvSource({"5, 20, 20, true", "5, 2, 20, false", "5, 20, 2, false", "6, 20, 20, false"})
  void anInheritedClaimIsInDoubtOnlyWhileItsOwnerAndWorkerAreHidden(
      long term, double ownerBackS, double workerBackS, boolean excused) {
    course.checks = List.of(new InsideWatch.Check(micros(1), "worker", term));

    assertThat(inDoubt(ownerBackS, workerBackS)).isEqualTo(excused);
  }

  private boolean inDoubt(double ownerBackS, double workerBackS) {
    course.startedAt = micros(10);
    return InsideWatch.inDoubt(
        course, "owner", 5, List.of(paused("owner", ownerBackS), paused("worker", workerBackS)));
  }

  private static History.Strike paused(String address, double untilS) {
    return new History.Strike(Fault.Kind.PAUSE, address, new Span(0, micros(untilS)));
  }
}
