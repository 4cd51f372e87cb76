package dev.allot.lab;

import dev.allot.bench.Fleet;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.command.operate.PeerCommand;
import dev.allot.env.Address;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "bench-workers",
    hidden = true,
    description = "Run many workers in this process, with real links, for tasks that only sleep.")
public final class BenchWorkersCommand extends Subcommand {
  @Option(
      names = "--join-token",
      paramLabel = "FILE",
      required = true,
      description = "A token from `allot token create NAME --worker`.")
  Path token;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      required = true,
      description = "The pool's certificate, from `allot cert`.")
  Path ca;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      required = true,
      description = "Where they keep their certificates.")
  Path data;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      required = true,
      converter = PeerCommand.Addresses.class,
      description = "Where the first listens. The others take the next ports.")
  Address listen;

  @Option(
      names = "--join",
      paramLabel = "HOST:PORT",
      required = true,
      split = ",",
      converter = PeerCommand.Addresses.class,
      description = "The --listen of some stable peers.")
  List<Address> join;

  @Option(names = "--count", paramLabel = "N", required = true, description = "How many.")
  int count;

  @Option(
      names = "--slots",
      paramLabel = "N",
      split = ",",
      description = "The slots of each, in turn. Default: 8.")
  List<Integer> slots = List.of(8);

  @Option(names = "--zone", paramLabel = "ZONE", split = ",", description = "Theirs, in turn.")
  List<String> zones = List.of("");

  @Option(
      names = "--gap-ms",
      paramLabel = "N",
      description = "The time between their starts. Default: 20.")
  int gapMs = 20;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (count < 1 || count > Character.MAX_VALUE + 1 - listen.port()) {
      throw usage("--count must be at least 1, and leave each worker a port up to 65535");
    }
    if (gapMs < 0 || slots.stream().anyMatch(each -> each < 0)) {
      throw usage("--gap-ms and --slots must not be negative");
    }
    Log log = new Log(err()::println);
    try (var fleet = new Fleet(token, ca, data, join, log)) {
      for (int i = 0; i < count; i++) {
        Address own = new Address(listen.host(), listen.port() + i);
        fleet.add(own, slots.get(i % slots.size()), zones.get(i % zones.size()));
        Thread.sleep(gapMs);
      }
      log.say("started " + count + " workers");
      log.bug("the workers stop on an internal error", fleet.awaitFailure());
    }
    return FAILED;
  }
}
