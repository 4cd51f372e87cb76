package dev.allot.node.loop;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Makes the process's threads. All are daemons, named for their job. */
public final class Threads {
  private static final long IDLE_SECONDS = 60;

  /** It would warn on two lines of each connection that is closed while its network is cut. */
  private static final Logger TLS_LOG = Logger.getLogger(SslHandler.class.getName());

  static {
    TLS_LOG.setLevel(Level.OFF);
  }

  private Threads() {}

  /** One thread that waits on sockets and timers. */
  public static EventLoopGroup eventLoop(String name) {
    var threads = new DefaultThreadFactory(name, true);
    return new MultiThreadIoEventLoopGroup(1, threads, EpollIoHandler.newFactory());
  }

  /** Threads for work that blocks or takes long. They exist only while there is such work. */
  public static ExecutorService onDemand(String name, int count) {
    var pool =
        new ThreadPoolExecutor(
            count,
            count,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(name, true),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** Stops the thread and closes its sockets. */
  public static void stop(EventLoopGroup group) {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
  }
}
