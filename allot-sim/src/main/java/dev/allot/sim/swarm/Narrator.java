package dev.allot.sim.swarm;

import dev.allot.api.TaskRequest;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.PeerId;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;
import dev.allot.view.ReplicaSet;
import dev.allot.view.View;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Tells the story of a trial, a line for each thing that happens. */
record Narrator(World world, Consumer<String> out, boolean withMessages) implements Observer {
  void say(String line) {
    out.accept(String.format(Locale.ROOT, "%11.6f %s", world.nowMicros() / 1e6, line));
  }

  @Override
  public void log(Machine machine, String event) {
    say(machine + " logs: " + event);
  }

  @Override
  public void runStarted(
      Machine machine, PeerId peer, String taskId, int attempt, TaskRequest request) {
    say(machine + " starts " + taskId + " #" + attempt + " " + request.key());
  }

  @Override
  public void runSpeed(Machine machine, PeerId peer, String taskId, int attempt, double speed) {
    say(machine + " gives " + taskId + " #" + attempt + " a speed of " + (float) speed);
  }

  @Override
  public void runSuspended(Machine machine, PeerId peer, String taskId, int attempt) {
    say(machine + " suspends " + taskId + " #" + attempt);
  }

  @Override
  public void runResumed(Machine machine, PeerId peer, String taskId, int attempt) {
    say(machine + " resumes " + taskId + " #" + attempt);
  }

  @Override
  public void runEnded(Machine machine, PeerId peer, String taskId, int attempt, boolean killed) {
    say(machine + (killed ? " kills " : " ends ") + taskId + " #" + attempt);
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (withMessages) {
      say(machine + " fact: " + fact);
    }
  }

  @Override
  public void sent(Machine from, Address to, Envelope envelope) {
    if (withMessages) {
      say(from + " -> " + to + " " + envelope.body());
    }
  }

  void adopted(View view) {
    String members =
        view.members().stream()
            .map(member -> member.address().host() + "=" + member.id() + "/" + member.state())
            .sorted()
            .collect(Collectors.joining(" "));
    String shards =
        view.shards().sets().stream().map(Narrator::describe).collect(Collectors.joining(" "));
    say("epoch " + view.epoch() + ": " + members + " | " + shards);
  }

  private static String describe(ReplicaSet set) {
    return set.seats().stream()
        .map(seat -> seat.address().host())
        .collect(Collectors.joining(",", "t" + set.term() + "[", set.whole() ? "]" : "]?"));
  }
}
