package check;

import jakarta.servlet.http.HttpSession;
import jakarta.servlet.http.HttpSessionBindingEvent;
import jakarta.servlet.http.HttpSessionBindingListener;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** A cart holds a seat of a show, and gives it back when its session ends. */
@SpringBootApplication
@RestController
public class Holds {
  interface Seats extends Serializable {
    void add(int seats);

    int free();
  }

  static class Show implements Seats {
    private int free = 10;

    @Override
    public synchronized void add(int seats) {
      free += seats;
    }

    @Override
    public synchronized int free() {
      return free;
    }
  }

  static class Row implements Serializable {
    int free = 10;
  }

  /** Its list never changes, and its monitor guards the row in it. */
  static class ShowWithView implements Seats {
    private final List<Row> rows =
        Collections.unmodifiableList(new ArrayList<>(List.of(new Row())));

    @Override
    public synchronized void add(int seats) {
      rows.get(0).free += seats;
    }

    @Override
    public synchronized int free() {
      return rows.get(0).free;
    }
  }

  static class CountedShow extends Show {
    transient int views = 1;
  }

  record Hold(Seats show) implements Serializable, HttpSessionBindingListener {
    @Override
    public void valueUnbound(HttpSessionBindingEvent event) {
      show.add(1);
    }
  }

  static class Guest implements Serializable {
    final List<String> roles = Collections.unmodifiableList(new ArrayList<>(List.of("guest")));
  }

  static class Hall implements Serializable {
    final Show show = new Show();
  }

  static final Show CONSTANT = new Show();
  static final Seats WITH_VIEW = new ShowWithView();
  static final Hall HALL = new Hall();
  static final Guest GUEST = new Guest();
  final Show field = new Show();
  final Show counted = new CountedShow();

  public static void main(String[] args) {
    SpringApplication.run(Holds.class, args);
  }

  Seats show(String kind) {
    return switch (kind) {
      case "constant" -> CONSTANT;
      case "constant-with-view" -> WITH_VIEW;
      case "field" -> field;
      default -> counted;
    };
  }

  @GetMapping("/hold")
  String hold(HttpSession session, String kind) {
    show(kind).add(-1);
    session.setAttribute("hold", new Hold(show(kind)));
    return "held";
  }

  @GetMapping("/add")
  void add(String kind) {
    show(kind).add(1);
  }

  @GetMapping("/hall")
  void hall(HttpSession session) {
    session.setAttribute("hall", HALL);
  }

  @GetMapping("/guest")
  void guest(HttpSession session) {
    session.setAttribute("guest", GUEST);
  }

  @GetMapping("/logout")
  void logout(HttpSession session) {
    session.invalidate();
  }

  @GetMapping("/free")
  String free(String kind) {
    return "free " + show(kind).free();
  }
}
