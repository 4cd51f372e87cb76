package dev.allot.filestore;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.InterruptedIOException;
import org.junit.jupiter.api.Test;

class GrowingListTest {
  private static final long LANE = 1;
  private static final int LIST_BYTES = 100 << 10;

  private final HeapBudget budget = new HeapBudget(16 << 20);

  @Test
  void itDoesNotWaitForAModestListThatIsBeingStored() throws InterruptedIOException {
    try (var _ = budget.take(LANE, LIST_BYTES)) {
      assertThatCode(this::growWithoutWaiting).doesNotThrowAnyException();
    }
  }

  @Test
  void itWaitsForAnotherThatGrows() throws InterruptedIOException {
    growWithoutWaiting();

    assertThatThrownBy(this::growWithoutWaiting).isInstanceOf(InterruptedIOException.class);
  }

  /** An interrupted thread throws where it would wait. */
  private void growWithoutWaiting() throws InterruptedIOException {
    Thread.currentThread().interrupt();
    try {
      budget.take(LANE, 0).growTo(LIST_BYTES);
    } finally {
      Thread.interrupted();
    }
  }
}
