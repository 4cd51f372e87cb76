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
final class RepeatedReads {
  /** A question may be in progress for a twentieth of the time. */
  private static final int REST_PER_WORK = 20;

  private static final long LONGEST_REST_NANOS = MILLISECONDS.toNanos(250);

  /** Someone who asks a few times in a row is no crowd. */
  private static final long BURST_NANOS = 20 * LONGEST_REST_NANOS;

  private static final long NANOS_PER_ITEM = 20_000;
  private static final int MOST_ITEMS_COUNTED = 1_000;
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

  RepeatedReads(EventExecutor thread) {
    this.thread = thread;
  }

  void ask(String tokenHash, String uri, Asker asker) {
    Question question =
        questions.computeIfAbsent(Tokens.hash(tokenHash + uri), _ -> new Question());
    question.waiting.add(asker);
    question.asks++;
    question.goOn();
  }

  private long nowNanos() {
    return thread.ticker().nanoTime();
  }

  /** One URL, as one token asks for it. */
  private final class Question {
    private List<Asker> waiting = new ArrayList<>();
    private long asks;
    private int callsInProgress;
    private long restedAtNanos = nowNanos();
    private @Nullable Future<?> alarm;

    void goOn() {
      if (waiting.isEmpty()) {
        return;
      }
      long restNanos = restedAtNanos - BURST_NANOS - nowNanos();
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
      long beganNanos = nowNanos();
      long asksBefore = asks;
      boolean beganAlone = ++callsInProgress == 1 && askers.size() == 1;
      // It pays the most in advance, or a crowd could start many calls before the first one ends.
      restedAtNanos = beganNanos + Math.max(0, restedAtNanos - beganNanos) + LONGEST_REST_NANOS;
      askers
          .getFirst()
          .call(
              () -> askers.stream().allMatch(Asker::hungUp),
              response -> {
                callsInProgress--;
                // One client that awaits each answer costs no more than one that turns pages.
                boolean alone = beganAlone && asks == asksBefore;
                long restNanos = alone ? 0 : REST_PER_WORK * (nowNanos() - beganNanos);
                restedAtNanos -= Math.max(0, LONGEST_REST_NANOS - restNanos);
                share(response.encodedOnce(), askers);
                goOn();
              });
    }

    /** Copies of a long answer are spaced out, as submissions wait while this thread writes one. */
    private void share(ApiResponse response, List<Asker> askers) {
      long gapNanos = NANOS_PER_ITEM * Math.min(response.items(), MOST_ITEMS_COUNTED);
      int copies = 0;
      for (Asker asker : askers) {
        // If those who gave up took turns, their retries would make each wait longer than the last.
        int place = asker.hungUp() ? 0 : copies++;
        if (place == 0) {
          asker.answer(response);
        } else {
          var _ = thread.schedule(() -> asker.answer(response), place * gapNanos, NANOSECONDS);
          restedAtNanos += gapNanos;
        }
      }
    }
  }
}
