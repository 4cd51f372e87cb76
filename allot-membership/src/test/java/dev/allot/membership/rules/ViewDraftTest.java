package dev.allot.membership.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.env.Address;
import dev.allot.env.NodeId;
import dev.allot.env.PeerId;
import dev.allot.membership.message.Petition.Application;
import dev.allot.view.AgreedView;
import dev.allot.view.ConfigAmendment;
import dev.allot.view.Decree;
import dev.allot.view.Member;
import dev.allot.view.PlannedStop;
import dev.allot.view.Revision;
import dev.allot.view.Seat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ViewDraftTest {
  private static final Lanes LANES = new Lanes(Map.of("a", Lanes.Node.of(1)));
  private static final PeerId THIRD = new PeerId(3);

  private AgreedView view =
      AgreedView.founded(
          ViewDraft.founding(
              1,
              List.of(member(1, 1, 1, 1), member(2, 2, 2, 2), member(3, 3, 3, 3)),
              LANES,
              "",
              1));

  @ParameterizedTest
  @EnumSource
  void aPeerWhoseAddressAnotherMachineTakesStaysAMember(Member.State state) {
    change(draft -> draft.mark(THIRD, state));

    change(draft -> draft.admit(afterEnded(member(4, 4, 4, 3), THIRD)));

    assertThat(view.members()).hasSize(4);
    assertThat(view.gone()).isEmpty();
  }

  @Test
  void aLateApplicationFromAnAddressThatAnotherHasTakenIsRefused() {
    Application late = afterEnded(member(4, 4, 4, 9));
    change(draft -> draft.admit(afterEnded(member(5, 5, 5, 9))));

    change(draft -> draft.admit(late));

    assertThat(view.voters()).map(Member::id).contains(new PeerId(5)).doesNotContain(new PeerId(4));
  }

  /** If it still runs and hears that it was drained, it tells its operator to wipe its disk. */
  @ParameterizedTest
  @EnumSource
  void aPeerThatAnEmptyFolderSucceedsIsNotDrained(Member.State state) {
    change(draft -> draft.mark(THIRD, state));

    change(draft -> draft.admit(afterEnded(member(4, 4, 3, 4), THIRD)));

    assertThat(view.member(THIRD)).isNull();
    assertThat(new LeaveRules(view).drained(THIRD)).isFalse();
  }

  @Test
  void aSilentMemberGivesWayOnlyToItsOwnDiskAndOnlyAsASuspect() {
    Member moved = member(4, 3, 4, 4);
    change(draft -> draft.admit(afterSilent(moved)));
    change(draft -> draft.mark(THIRD, Member.State.SUSPECT));
    change(draft -> draft.admit(afterSilent(member(5, 5, 3, 3))));
    assertThat(view.member(THIRD)).isNotNull();
    long suspectedAtMs = view.members().stream().mapToLong(Member::sinceMs).max().orElseThrow();

    change(draft -> draft.admit(afterSilent(moved)));

    assertThat(view.roster().onDisk(3))
        .isEqualTo(moved.planning(PlannedStop.none(view.epoch())).afterDeathAt(suspectedAtMs));
  }

  @Test
  void theOnlyTwoMembersComeBackOneAtATimeIfTheyHaveSwappedAddresses() {
    remove(THIRD);

    change(draft -> draft.admit(afterEnded(member(11, 1, 1, 2), new PeerId(1), new PeerId(2))));
    change(draft -> draft.admit(afterEnded(member(12, 2, 2, 1), new PeerId(2))));

    assertThat(view.members()).map(Member::id).containsExactly(new PeerId(11), new PeerId(12));
  }

  @Test
  void aLateWordThatADiskIsLostMissesOneThatHasSinceComeBackAndGone() {
    remove(THIRD);
    Revision late = Revision.forgetting(new Revision.LostDisk(3, view.epoch()), List.of());
    Member back = member(13, 3, 3, 3);
    change(draft -> draft.admit(afterEnded(back)));
    revise(late);
    remove(back.id());
    revise(late);
    assertThat(view.shards().set(0).everySeat()).noneMatch(Seat::forgotten);

    revise(Revision.forgetting(new Revision.LostDisk(3, view.epoch()), List.of()));

    assertThat(view.shards().set(0).everySeat())
        .filteredOn(Seat::forgotten)
        .map(Seat::disk)
        .containsOnly(3L);
    assertThat(view.gone()).isEmpty();
  }

  /**
   * Data formats before 5 have no node ids, and format 3 lets a cordon's disk be an earlier one.
   */
  @ParameterizedTest
  @CsvSource({"9, 4", "4, 9"})
  void aCordonOfAnEarlierReleaseFindsItsPeerOnceAndThenGoesByItsIds(int disk, int address) {
    Member stored =
        new Member(
            new PeerId(9),
            member(0, 0, 0, address).address(),
            disk,
            1,
            List.of(),
            "",
            Member.State.UP);
    revise(Revision.ofCordons(List.of(stored)));

    change(draft -> draft.admit(afterEnded(member(4, 4, 4, 4))));
    assertThat(view.members()).filteredOn(Member::cordoned).map(Member::disk).containsExactly(4L);
    remove(new PeerId(4));
    change(draft -> draft.admit(afterEnded(member(5, 5, 5, 4))));

    assertThat(view.members()).hasSize(4).noneMatch(Member::cordoned);
  }

  @Test
  void aSuccessorTakesTheSeatOfAPeerThatLeavesByTheSameDecree() {
    IntStream.rangeClosed(4, 7)
        .forEach(n -> change(draft -> draft.admit(afterEnded(member(n, n, n, n)))));
    PeerId stopping = new PeerId(7);
    change(draft -> draft.markStopping(stopping));
    change(draft -> draft.mark(stopping, Member.State.SUSPECT));

    change(
        draft -> {
          draft.removeSuspect(stopping);
          draft.admit(afterEnded(member(8, 8, 8, 8)));
        });

    assertThat(view.member(stopping)).isNull();
    assertThat(view.voterIds()).hasSize(7).doesNotContain(stopping);
  }

  private void revise(Revision parts) {
    change(
        draft -> draft.amend(new ConfigAmendment.Revised(view.poolConfig().revision(), 1, parts)));
  }

  private void remove(PeerId member) {
    change(draft -> draft.mark(member, Member.State.SUSPECT));
    change(draft -> draft.removeSuspect(member));
  }

  private void change(Consumer<ViewDraft> edit) {
    ViewDraft draft = new ViewDraft(view, view.epoch());
    edit.accept(draft);
    Decree decree = draft.finish(view.epoch() + 1);
    view = decree == null ? view : view.next(decree);
  }

  private Application afterEnded(Member applicant, PeerId... ended) {
    return new Application(applicant, view.epoch(), List.of(ended), List.of(), false);
  }

  private Application afterSilent(Member applicant) {
    return new Application(applicant, view.epoch(), List.of(), List.of(THIRD), false);
  }

  private static Member member(int id, int disk, int node, int address) {
    return new Member(
        new PeerId(id),
        new Address("10.0.0." + address, 1),
        disk,
        1,
        List.of(),
        "",
        Member.State.UP,
        0,
        "10.0.0." + address,
        "",
        false,
        0,
        Map.of(),
        List.of(),
        false,
        true,
        0,
        new NodeId(node),
        false);
  }
}
