package dev.allot.gateway;

import dev.allot.calls.Caller;
import dev.allot.calls.Request;
import dev.allot.calls.Response;
import dev.allot.env.Countdown;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Asks many shards at once, and collects the answers and the shards that gave none. */
record Gather<R extends Response>(List<R> answers, List<Integer> unreachable) {

  static <R extends Response> void from(
      Caller caller,
      Map<Integer, Request> requests,
      long holdMs,
      Class<R> type,
      Consumer<Gather<R>> then) {
    Gather<R> gather = new Gather<>(new ArrayList<>(), new ArrayList<>());
    Countdown shards = new Countdown(requests.size(), () -> then.accept(gather));
    requests.forEach(
        (shard, request) ->
            caller.call(
                shard,
                request,
                holdMs,
                type,
                answer -> {
                  gather.answers().add(answer);
                  shards.done();
                },
                _ -> {
                  gather.unreachable().add(shard);
                  Collections.sort(gather.unreachable());
                  shards.done();
                }));
  }

  static Map<Integer, Request> everyShard(View view, Request request) {
    Map<Integer, Request> requests = new LinkedHashMap<>();
    IntStream.range(0, view.shards().count()).forEach(shard -> requests.put(shard, request));
    return requests;
  }
}
