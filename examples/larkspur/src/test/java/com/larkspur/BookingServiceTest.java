package com.larkspur;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** The classes are plain Java, so they also run in one JVM with no agent. */
@ParameterizedClass
@EnumSource(SeatStep.class)
class BookingServiceTest {
  private static final int TRAIN = 0;
  private static final Seat FIRST = new Seat(TRAIN, 0);

  private final BookingService service;
  private final RecordedPage page = new RecordedPage();

  BookingServiceTest(SeatStep seatStep) {
    service = new BookingService(new UnsharedHeap(), seatStep);
  }

  @BeforeEach
  void openTwoSessions() {
    service.schedule(TRAIN, 4500);
    service.open(1, new Session());
    service.open(2, new Session());
  }

  @Test
  void takenSeatIsInTheCartAndTheSeatMapUntilItIsFreed() {
    assertThat(service.takeSeat(1, 3, FIRST, page)).contains(FIRST);
    assertThat(service.session(1).cart()).containsExactly(FIRST);
    assertThat(service.seatMap(TRAIN).holders()[0]).isEqualTo(1);

    assertThat(service.freeSeat(1, 4, FIRST, page)).isTrue();
    assertThat(service.session(1).cart()).isEmpty();
    assertThat(service.seatMap(TRAIN).holders()).containsOnly(SeatMap.FREE);
    assertThat(service.session(1).revision()).isEqualTo(2);
  }

  @Test
  void seatIsNeverSoldTwiceNorFreedByAnother() {
    service.takeSeat(1, 0, FIRST, page);
    service.seatMap(TRAIN).toggleBlocked(0);
    service.seatMap(TRAIN).toggleBlocked(1);

    assertThat(service.takeSeat(2, 0, FIRST, page)).contains(new Seat(TRAIN, 2));
    assertThat(service.freeSeat(2, 0, FIRST, page)).isFalse();
    assertThat(service.seatMap(TRAIN).holders()).startsWith(1, SeatMap.BLOCKED, 2);
    assertThat(service.seatMap(TRAIN).freeCount()).isEqualTo(SeatMap.SEATS - 3);
  }

  @Test
  void onlySeatsThatNoCartHasAreStranded() {
    service.takeSeat(1, 0, FIRST, page);
    service.seatMap(TRAIN).toggleBlocked(1);
    service.seatMap(TRAIN).take(2, 1);
    service.seatMap(TRAIN).take(3, 2);
    service.close(2);

    assertThat(service.freeStrandedSeats(TRAIN)).isEqualTo(2);
    assertThat(service.seatMap(TRAIN).holders())
        .startsWith(1, SeatMap.BLOCKED, SeatMap.FREE, SeatMap.FREE);
  }

  @Test
  void fullCartTakesNoSeat() {
    for (int i = 0; i < 8; i++) {
      service.takeSeat(1, 0, FIRST, page);
    }
    assertThat(service.takeSeat(1, 0, FIRST, page)).isEmpty();
    assertThat(service.seatMap(TRAIN).revision()).isEqualTo(8);
  }

  @Test
  void quoteFollowsTheFare() {
    service.takeSeat(1, 0, FIRST, page);
    service.takeSeat(1, 0, FIRST, page);
    service.adjustFare(TRAIN, 500);
    assertThat(service.quoteCents(1)).isEqualTo(10_000);
  }

  @Test
  void viewShowsEveryFieldAndChangesNothing() {
    service.view(1, page);
    assertThat(page.texts).hasSize(12 * 20);
    assertThat(page.numbers).hasSize(12 * 10);
    assertThat(service.session(1).revision()).isZero();
  }

  @Test
  void sessionStaysOpenWhileItHoldsASeat() {
    service.takeSeat(1, 0, FIRST, page);
    assertThat(service.close(1)).isFalse();
    assertThat(service.close(2)).isTrue();
    assertThat(service.isOpen(1)).isTrue();
    assertThat(service.isOpen(2)).isFalse();
  }

  @Test
  void unknownSessionIsNamed() {
    assertThatThrownBy(() -> service.view(3, page)).hasMessage("There is no session 3");
  }

  private static final class RecordedPage implements Page {
    final List<String> texts = new ArrayList<>();
    final List<String> numbers = new ArrayList<>();

    @Override
    public void showProgress(long revision, long lastSeenMillis, long step) {}

    @Override
    public void showInCart(Seat seat) {}

    @Override
    public void show(String label, String text) {
      texts.add(label);
    }

    @Override
    public void show(String label, long number) {
      numbers.add(label);
    }
  }
}
