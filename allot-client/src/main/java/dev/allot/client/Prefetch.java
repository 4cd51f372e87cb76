package dev.allot.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** A read that begins in the background, before its answer is needed. */
public final class Prefetch<T> {
  private final Supplier<T> read;
  private final CompletableFuture<T> answer;

  public Prefetch(Supplier<T> read) {
    this.read = read;
    answer = CompletableFuture.supplyAsync(read, ClientExchange::inBackground);
  }

  /** A read that failed is made again, as its cause may have passed while nobody waited. */
  public T get() {
    try {
      return answer.get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return read.get();
    } catch (ExecutionException _) {
      return read.get();
    }
  }
}
