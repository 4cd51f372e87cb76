package dev.allot.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.cache.CacheBuilder;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a crowd that repeats one read from taking the time in which tasks start. Once a question
 * has had its part of that time, those who ask it wait briefly, and share one call. That call
 * begins after all of them have asked, so nobody gets an old answer. Only for the HTTP thread.
 */
final class Polls {
  /** A question may be in progress for a twentieth of the time. */
  private static final int REST_PER_WORK = 20;

  private static final long LONGEST_REST_NANOS = MILLISECONDS.toNanos(250);

  /** Someone who asks a few times in a row is no crowd. */
  private static final long BURST_NANOS = 20 * LONGEST_REST_NANOS;

  /** A call is charged only as it ends, so a crowd must not start many meanwhile. */
  private static final int MOST_IN_PROGRESS = 4;

  private static final int QUESTIONS_REMEMBERED = 4096;

  /** One request. */
  interface Asker {
    boolean hungUp();

    /** Makes the call for all who share it. */
    void call(BooleanSupplier allHungUp, Consumer<ApiResponse> onAnswer);

    void answer(ApiResponse response);
  }

  private final EventExecutor thread;
  private final Map<String, Question> questions =
      CacheBuilder.newBuilder().maximumSize(QUESTIONS_REMEMBERED).<String, Question>build().asMap();

  Polls(EventExecutor thread) {
    this.thread = thread;
  }

  void ask(String tokenHash, String uri, Asker asker) {
    Question question =
        questions.computeIfAbsent(Tokens.hash(tokenHash + uri), _ -> new Question());
    question.waiting.add(asker);
    question.goOn();
  }

  private long nowNanos() {
    return thread.ticker().nanoTime();
  }

  /** One URL, as one token asks for it. */
  private final class Question {
    private List<Asker> waiting = new ArrayList<>();
    private long restedAtNanos = nowNanos();
    private int inProgress;
    private @Nullable Future<?> alarm;

    void goOn() {
      if (waiting.isEmpty()) {
        return;
      }
      long restNanos =
          inProgress < MOST_IN_PROGRESS
              ? restedAtNanos - BURST_NANOS - nowNanos()
              : LONGEST_REST_NANOS;
      if (restNanos <= 0) {
        call();
      } else if (alarm == null) {
        alarm = thread.schedule(this::call, restNanos, NANOSECONDS);
      }
    }

    private void call() {
      if (alarm != null) {
        alarm.cancel(false);
        alarm = null;
      }
      List<Asker> askers = waiting;
      waiting = new ArrayList<>();
      inProgress++;
      long beganNanos = nowNanos();
      askers
          .getFirst()
          .call(
              () -> askers.stream().allMatch(Asker::hungUp),
              response -> {
                inProgress--;
                charge(nowNanos() - beganNanos);
                ApiResponse shared = response.encodedOnce();
                askers.forEach(asker -> asker.answer(shared));
                goOn();
              });
    }

    private void charge(long tookNanos) {
      long owedNanos =
          Math.max(0, restedAtNanos - nowNanos())
              + Math.min(LONGEST_REST_NANOS, REST_PER_WORK * tookNanos);
      restedAtNanos = nowNanos() + Math.min(owedNanos, BURST_NANOS + LONGEST_REST_NANOS);
    }
  }
}
