package dev.allot.bench.fault;

import static com.google.common.base.Preconditions.checkState;

import dev.allot.cli.local.LocalPoolException;
import dev.allot.workload.driver.Machines.Split;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Drops a local pool's packets with nftables, for splits and loss. It works only in a network
 * namespace that the bench made for itself, so the machine's own firewall is never touched.
 */
public final class Firewall {
  /** Names the namespace from which the bench was started again. */
  private static final String OUTER_NAMESPACE = "allot.outerNetwork";

  private static final String NEEDS =
      "a split or loss needs unshare, ip and nft (Debian: util-linux, iproute2, nftables), and user namespaces";
  private static final List<String> UNSHARE =
      List.of("unshare", "--user", "--map-current-user", "--keep-caps", "--net");

  /** Debian keeps ip and nft off an ordinary user's path. */
  private static final String WITH_SYSTEM_PATH = "PATH=$PATH:/usr/sbin:/sbin; ";

  private static final int LOSS_STEPS = 1_000_000;

  /** The splits in force, and by peer the fraction of its packets to other peers that is lost. */
  record Rules(List<Split> splits, Map<Integer, Double> losses) {}

  private final List<String> hosts;

  /** {@code hosts} holds each peer's own IP address. */
  Firewall(List<String> hosts) {
    this.hosts = hosts;
  }

  public static boolean inOwnNamespace() {
    String outer = System.getProperty(OUTER_NAMESPACE);
    return outer != null && !outer.equals(namespace());
  }

  /** Runs a Java command line in a new namespace that has only loopback. Returns its exit code. */
  public static int runInOwnNamespace(List<String> javaCommand) throws IOException {
    String loopbackUp = WITH_SYSTEM_PATH + "ip link set lo up && ";
    shell(UNSHARE, loopbackUp + "nft -f -", ruleset(List.of()));

    List<String> command = new ArrayList<>(UNSHARE);
    command.addAll(List.of("setpriv", "--pdeathsig", "TERM"));
    command.addAll(List.of("sh", "-c", loopbackUp + "exec \"$@\"", "sh"));
    command.add(javaCommand.getFirst());
    command.add("-D" + OUTER_NAMESPACE + "=" + namespace());
    // Netty would warn that it finds no hardware address to take this from.
    command.add("-Dio.netty.machineId=00:00:00:00:00:01");
    command.addAll(javaCommand.subList(1, javaCommand.size()));
    return new ProcessBuilder(command).inheritIO().start().onExit().join().exitValue();
  }

  /** Replaces all the rules in one transaction. */
  void enforce(Rules wanted) {
    checkState(
        inOwnNamespace(), "packets may be dropped only in the bench's own network namespace");
    List<String> rules = new ArrayList<>();
    for (Split split : wanted.splits()) {
      String inside = hostsWhere(split.peers()::contains);
      String outside = hostsWhere(peer -> !split.peers().contains(peer));
      if (!outside.isEmpty()) {
        rules.add(dropRule(inside, outside, ""));
        if (!split.oneWay()) {
          rules.add(dropRule(outside, inside, ""));
        }
      }
    }
    wanted
        .losses()
        .forEach(
            (lossy, loss) -> {
              String chance =
                  "numgen random mod " + LOSS_STEPS + " < " + (long) Math.ceil(loss * LOSS_STEPS);
              rules.add(dropRule(hosts.get(lossy), hostsWhere(_ -> true), chance));
            });
    shell(List.of(), WITH_SYSTEM_PATH + "nft -f -", ruleset(rules));
  }

  private String hostsWhere(IntPredicate chosen) {
    return IntStream.range(0, hosts.size())
        .filter(chosen)
        .mapToObj(hosts::get)
        .collect(Collectors.joining(", "));
  }

  private static String dropRule(String from, String to, String condition) {
    return "ip saddr { " + from + " } ip daddr { " + to + " } " + condition + " drop";
  }

  /** Packets are dropped as they arrive, so that the sender hears nothing, as on a real network. */
  private static String ruleset(List<String> rules) {
    return """
        table ip allot {}
        delete table ip allot
        table ip allot {
          chain faults {
            type filter hook input priority 0
            %s
          }
        }
        """
        .formatted(String.join("\n", rules));
  }

  private static void shell(List<String> wrapper, String script, String input) {
    List<String> command = new ArrayList<>(wrapper);
    command.addAll(List.of("sh", "-c", script));
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      try (var writer = process.outputWriter()) {
        writer.write(input);
      } catch (IOException endedEarly) {
        // Its output says why.
      }
      String output = process.inputReader().readAllAsString();
      if (process.onExit().join().exitValue() != 0) {
        throw new LocalPoolException(NEEDS + ": " + output.strip());
      }
    } catch (IOException e) {
      throw new LocalPoolException(NEEDS + ": " + e.getMessage());
    }
  }

  private static String namespace() {
    try {
      return Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
