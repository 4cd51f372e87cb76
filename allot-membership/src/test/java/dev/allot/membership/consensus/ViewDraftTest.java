package dev.allot.membership.consensus;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.membership.Petition.Application;
import dev.allot.view.AgreedView;
import dev.allot.view.Member;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ViewDraftTest {
  /** If it still runs and hears that it was drained, it tells its operator to wipe its disk. */
  @ParameterizedTest
  @EnumSource
  void aPeerWhoseAddressAnotherMachineTakesIsDeadAndNotDrained(Member.State state) {
    List<Member> founders = List.of(member(1, 1), member(2, 2), member(3, 3));
    Lanes lanes = new Lanes(Map.of("a", Lanes.Node.of(1)));
    AgreedView view = AgreedView.founded(ViewDraft.founding(1, founders, lanes, "", 1));
    PeerId displaced = founders.getLast().id();
    ViewDraft marking = new ViewDraft(view, 1);
    marking.mark(displaced, state);
    view = state == Member.State.UP ? view : view.next(requireNonNull(marking.finish(2)));

    ViewDraft draft = new ViewDraft(view, 2);
    draft.admit(new Application(member(4, 3), view.epoch(), List.of(displaced), false));
    AgreedView next = view.next(requireNonNull(draft.finish(3)));

    assertThat(next.gone()).map(Member::state).containsExactly(Member.State.SUSPECT);
    assertThat(new LeaveRules(next).drained(displaced)).isFalse();
  }

  @Test
  void theOnlyTwoMembersAreReplacedTogetherIfTheyHaveSwappedAddresses() {
    List<Member> founders = List.of(member(1, 1), member(2, 2), member(3, 3));
    Lanes lanes = new Lanes(Map.of("a", Lanes.Node.of(1)));
    AgreedView view = AgreedView.founded(ViewDraft.founding(1, founders, lanes, "", 1));
    ViewDraft shrinking = new ViewDraft(view, 1);
    shrinking.mark(new PeerId(3), Member.State.SUSPECT);
    shrinking.removeSuspect(new PeerId(3));
    view = view.next(requireNonNull(shrinking.finish(2)));
    List<PeerId> both = List.of(new PeerId(1), new PeerId(2));

    ViewDraft draft = new ViewDraft(view, 2);
    draft.admit(new Application(member(11, 1, 2), view.epoch(), both, false));
    assertThat(draft.member(new PeerId(11))).isNull();
    draft.admit(new Application(member(12, 2, 1), view.epoch(), both, false));

    assertThat(view.next(requireNonNull(draft.finish(3))).members())
        .map(Member::id)
        .containsExactlyInAnyOrder(new PeerId(11), new PeerId(12));
  }

  private static Member member(int machine, int address) {
    return member(machine, machine, address);
  }

  private static Member member(int id, int machine, int address) {
    return new Member(
        new PeerId(id),
        new Address("10.0.0." + address, 1),
        machine,
        1,
        List.of(),
        "",
        Member.State.UP,
        0,
        "machine" + machine,
        "",
        false,
        0,
        Map.of(),
        List.of(),
        false,
        true,
        0);
  }
}
