package dev.allot.peer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.AuditAction;
import dev.allot.dispatch.DispatchMessage;
import dev.allot.dispatch.Dispatcher;
import dev.allot.env.Address;
import dev.allot.env.Context;
import dev.allot.env.Loop;
import dev.allot.env.Message;
import dev.allot.env.Notifier;
import dev.allot.env.PeerConfig;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.gateway.lane.AuditStamps;
import dev.allot.gateway.pool.PeerList;
import dev.allot.gateway.pool.PeerReadings;
import dev.allot.membership.Membership;
import dev.allot.replication.ShardLog;
import dev.allot.routing.Router;
import dev.allot.routing.RoutingMessage;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.NoticeRelay;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.rpc.RpcServer;
import dev.allot.shard.ShardReadings;
import dev.allot.task.OwnerMessage;
import dev.allot.task.WorkerMessage;
import dev.allot.view.OwnUrl;
import dev.allot.view.View;
import dev.allot.worker.HostAccounts;
import dev.allot.worker.Worker;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What an incarnation does once a view has admitted it: work, own shards, and answer calls. */
final class Duties {
  private static final long TELL_URL_MS = 500;

  private final Context context;
  private final PoolClock clock;
  final Router router;
  final Worker worker;
  final Dispatcher dispatcher;
  final GatewayKeeper keeper;
  Consumer<@Nullable Long> onDrainAsked = _ -> {};

  private final Membership membership;

  private final RpcServer rpcServer;
  private final RestoreServer restores;
  private final PriceQuestions prices;

  Duties(
      Context machine,
      PoolClock clock,
      Runner runner,
      Membership membership,
      View view,
      PeerConfig config,
      OpenReplies replies,
      AuditStamps stamps,
      Loop processLoop) {
    this.membership = membership;
    this.clock = clock;
    clock.viewChanged(view);
    context = machine.on(clock);
    router = new Router(context, view, this::receive, membership::doubt, membership::inTouch);
    HostAccounts accounts = new HostAccounts(context, runner, router, membership::propose);
    String url = config.ownUrl();
    if (url != null) {
      context.loop().everyMs(TELL_URL_MS, () -> tellOwnUrl(context.self(), url));
    }
    worker =
        new Worker(
            context,
            new LastingLoop(processLoop, clock),
            runner,
            router,
            membership::inTouchForMs,
            config,
            accounts);
    Notifier notifier = requireNonNullElse(context.notifier(), new NoticeRelay(router, this::rpc));
    dispatcher = new Dispatcher(context.notifyingBy(notifier), router, membership::propose);
    rpcServer = new RpcServer(context.loop(), router, dispatcher, runner);
    keeper = new GatewayKeeper(context, router, membership, dispatcher::shard, replies, stamps);
    restores =
        new RestoreServer(router, (shard, log) -> dispatcher.open(shard, log, keeper::opened));
    prices = new PriceQuestions(context.loop(), worker::receive);
  }

  private RpcClient rpc() {
    return keeper.rpc;
  }

  void open(int shard, ShardLog log) {
    restores.open(shard, log);
  }

  void close(int shard) {
    restores.close(shard);
    dispatcher.close(shard);
  }

  void viewChanged(View view) {

    clock.viewChanged(view);
    restores.viewChanged();
    dispatcher.viewChanged(view);
    rpcServer.viewChanged(view);
    worker.viewChanged();
    keeper.viewChanged(view);
  }

  private void tellOwnUrl(PeerId self, String url) {
    if (requireNonNull(router.view().member(self)).ownUrl() == null) {
      membership.propose(new OwnUrl(self, url));
    }
  }

  PeerReadings readings(int waitingFor) {
    View view = router.view();
    List<ShardReadings> owned =
        IntStream.range(0, view.shards().count())
            .mapToObj(dispatcher::shard)
            .filter(Objects::nonNull)
            .map(shard -> shard.unlessStopped(() -> shard.metrics().read(view)))
            .filter(Objects::nonNull)
            .toList();
    return new PeerReadings(
        membership.inTouch(),
        waitingFor,
        PeerReadings.Pool.of(
            new PeerList(view, membership.outlookIfCutOff(), context.loop().wallMs()),
            context.self()),
        owned,
        rpcServer.intakeTasks(),
        rpcServer.loads().partOf(context.self()));
  }

  void receive(PeerId from, Message message) {
    switch (message) {
      case RoutingMessage routed -> router.receive(from, routed);
      case ClockMessage date -> clock.receive(from, date);
      case OwnerMessage news -> dispatcher.receive(from, news);
      case DispatchMessage news -> dispatcher.receive(from, news);
      case WorkerMessage.Orders orders -> worker.receive(orders);
      case WorkerMessage.Notice notice -> worker.receive(from, notice);
      case WorkerMessage.AskPrice ask -> prices.receive(from, ask);
      case WorkerMessage.Reserve reserve -> worker.receive(reserve);
      case WorkerMessage.Adoption answer -> worker.receive(answer);
      case WorkerMessage.Evict evict -> worker.receive(evict);
      case WorkerMessage.Declined declined -> worker.receive(declined);
      case CallMessage.Answer answer -> {
        if (answer.response() instanceof Response.NotServed refusal) {
          membership.heardOf(refusal.epoch(), from);
        }
        keeper.receive(from, answer);
      }
      case CallMessage.ReadFeed read -> answer(() -> rpcServer.receive(from, read));
      case CallMessage.ReadOutput read -> answer(() -> rpcServer.receive(from, read));
      case CallMessage.SignalRun call ->
          answerForRun(
              from,
              call.id(),
              worker
                  .controls()
                  .signal(
                      call.task(),
                      call.attempt(),
                      call.signal(),
                      call.ticket(),
                      lane ->
                          keeper.notes.ofTask(
                              call.stamp(),
                              AuditAction.TASK_SIGNAL,
                              lane,
                              call.task(),
                              call.signal().signal())));
      case CallMessage.CountSignals call ->
          router.send(
              from,
              new CallMessage.Answer(
                  call.id(),
                  new Response.SignalsCounted(
                      worker.controls().ticketFor(call.task(), call.attempt()))));
      case CallMessage.RequeueRun call ->
          answerForRun(
              from,
              call.id(),
              worker
                  .controls()
                  .requeue(
                      call.task(),
                      call.attempt(),
                      lane ->
                          keeper.notes.ofTask(
                              call.stamp(), AuditAction.TASK_REQUEUE, lane, call.task(), "")));
      case CallMessage.EnterRun call ->
          router.send(from, new CallMessage.Answer(call.id(), admit(call)));
      case CallMessage.ReadUse call -> {
        var used = new Response.UseRead(worker.controls().useOf(call.task(), call.attempt()));
        router.send(from, new CallMessage.Answer(call.id(), used));
      }
      case CallMessage.Drain call -> {
        answerForRun(from, call.id(), null);
        onDrainAsked.accept(call.withinMs());
      }
      case CallMessage.SendNotice call -> {
        Consumer<Response> reply =
            response -> router.send(from, new CallMessage.Answer(call.id(), response));
        if (context.notifier() == null) {
          reply.accept(new Response.NotServed("it has no --notify-program"));
        } else {
          context
              .notifier()
              .send(call.notice(), taken -> reply.accept(new Response.NoticeSent(taken)));
        }
      }
      case CallMessage.FindCall find -> answer(() -> rpcServer.receive(from, find));
      case CallMessage.ReadRevision read -> answer(() -> rpcServer.receive(from, read));
      case CallMessage.ReadView read -> answer(() -> rpcServer.receive(from, read));
      case CallMessage.ReadLoad read -> answer(() -> rpcServer.receive(from, read));
      case CallMessage.Call call -> {
        if (call.epoch() > router.view().epoch()) {
          membership.heardOf(call.epoch(), from);
        }
        answer(
            () -> {
              if (!restores.receive(from, call)) {
                rpcServer.receive(from, call);
              }
            });
      }
      default -> throw new IllegalArgumentException("no part takes " + message.getClass());
    }
  }

  /**
   * A call that stopped this peer would follow its shard to the next. The RPC server changes a
   * shard only under that shard's own guard, so nothing is left half done.
   */
  private void answer(Runnable call) {
    try {
      call.run();
    } catch (RuntimeException defect) {
      context.trace().bug("a call from another peer was dropped after an internal error", defect);
    }
  }

  private Response.RunEntered admit(CallMessage.EnterRun call) {
    Address self = requireNonNull(router.view().member(context.self())).address();
    try {
      var admitted =
          worker.controls().admit(call.task(), call.attempt(), call.request(), call.caller());
      return new Response.RunEntered(null, admitted.ticket(), admitted.lane(), self);
    } catch (ApiException e) {
      return new Response.RunEntered(e.error(), "", 0, self);
    }
  }

  private void answerForRun(PeerId caller, long call, @Nullable ApiError refusal) {
    router.send(caller, new CallMessage.Answer(call, new Response.RunTold(refusal)));
  }
}
